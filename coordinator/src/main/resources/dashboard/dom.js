/** @file DOM helpers. Data reaches the page only through textContent and attributes, never as HTML. */

/** @typedef {{text: string, className?: string, title?: string}} Cell */

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`the page has no element with id=${id}`);
  return element;
}

/**
 * Leaves an unchanged text node in place, which keeps the user's selection.
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {HTMLElement} element
 * @param {Cell} cell
 */
export function updateCell(element, { text, className = "", title = "" }) {
  setText(element, text);
  if (element.className !== className) element.className = className;
  if (element.title !== title) element.title = title;
}

/**
 * Gives parent one child for each item, reusing the existing children.
 * @template T
 * @param {HTMLElement} parent
 * @param {string} tagName
 * @param {readonly T[]} items
 * @param {(child: HTMLElement, item: T) => void} updateChild
 */
export function updateChildren(parent, tagName, items, updateChild) {
  const children = /** @type {HTMLElement[]} */ ([...parent.children]);
  children.slice(items.length).forEach((child) => child.remove());
  items.forEach((item, index) => {
    updateChild(children[index] ?? parent.appendChild(document.createElement(tagName)), item);
  });
}

/**
 * @param {HTMLElement} row
 * @param {Cell[]} cells
 */
export function updateRow(row, cells) {
  updateChildren(row, "td", cells, updateCell);
}
