/** @file DOM helpers. Data reaches the page only through textContent and attributes, never as HTML. */

/** @typedef {{text: string, className?: string, title?: string, href?: string}} Cell a link if it has href */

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
export function updateCell(element, { text, className = "", title = "", href }) {
  if (element.childElementCount !== (href === undefined ? 0 : 1)) element.replaceChildren();
  if (href === undefined) {
    setText(element, text);
  } else {
    const link = element.firstElementChild ?? element.appendChild(document.createElement("a"));
    setText(link, text);
    if (link.getAttribute("href") !== href) link.setAttribute("href", href);
  }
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
 * @param {number} [share] the length of the row's bar, from 0 to 1
 */
export function updateRow(row, cells, share) {
  updateChildren(row, "td", cells, updateCell);
  if (share !== undefined) row.style.setProperty("--share", `${(100 * share).toFixed(1)}%`);
}

/**
 * Gives body one row for each item.
 * @template T
 * @param {HTMLElement} body
 * @param {readonly T[]} items
 * @param {(item: T) => Cell[]} createCells
 * @param {(item: T) => number} [getShare]
 */
export function updateRows(body, items, createCells, getShare) {
  updateChildren(body, "tr", items, (row, item) => updateRow(row, createCells(item), getShare?.(item)));
}
