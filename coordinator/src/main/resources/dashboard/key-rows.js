/**
 * @file The rows of a table in which each row links to a key, and the order changes while the user works with it.
 *
 * A click must open the key that the user aimed at. So while the pointer moves over the rows they keep their order,
 * and while it rests only its own row does, so that a forgotten pointer hides no new key. The figures stay current.
 * For the keyboard the table is one tab stop, and the arrow keys move within it.
 */

/** @import {Cell} from "./dom.js" */

import { abbreviateTexts } from "./abbreviation.js";
import { updateRow } from "./dom.js";
import { escapeKey } from "./format.js";
import { createViewUrl } from "./view.js";

const POINTER_REST_DELAY_MS = 3000;

/** @type {Record<string, number>} */
const ROW_STEPS = { ArrowUp: -1, ArrowDown: 1, Home: -Infinity, End: Infinity };

/**
 * @typedef {object} KeyRowContent
 * @property {unknown[]} subject a change releases the order
 * @property {string[]} keys in their current order
 * @property {(key: string, keyCell: Cell) => Cell[]} createCells also gets held keys that are no longer in keys
 * @property {(key: string) => number} [getShare] the length of the row's bar, from 0 to 1
 */

export class KeyRows {
  #body;
  /** @type {Map<string, HTMLElement>} by key, in the shown order */
  #rows = new Map();
  #subject = "";
  /** @type {{key: string | undefined, movedAtMs: number} | null} null while the pointer is outside */
  #pointer = null;
  #columnCount = Infinity;

  /**
   * @param {HTMLElement} body
   * @param {() => void} requestRender
   */
  constructor(body, requestRender) {
    this.#body = body;
    for (const type of ["pointermove", "pointerdown"]) {
      body.addEventListener(type, ({ target }) => {
        this.#pointer = { key: this.#findKey(target), movedAtMs: performance.now() };
      });
    }
    body.addEventListener("pointerover", ({ target }) => {
      this.#pointer = { key: this.#findKey(target), movedAtMs: this.#pointer?.movedAtMs ?? -Infinity };
    });
    body.addEventListener("pointerleave", () => {
      this.#pointer = null;
      requestRender();
    });
    body.addEventListener("focusin", () => this.#updateTabStop());
    body.addEventListener("keydown", (event) => {
      if (!Object.hasOwn(ROW_STEPS, event.key)) return;
      event.preventDefault();
      const links = [...body.querySelectorAll("a")];
      const index = links.findIndex((link) => link === event.target) + ROW_STEPS[event.key];
      links[Math.min(Math.max(index, 0), links.length - 1)].focus();
    });
  }

  /**
   * @param {KeyRowContent} content
   * @returns {boolean} whether the shown order differs from content.keys
   */
  renderRows(content) {
    const subject = JSON.stringify(content.subject);
    const keys = subject === this.#subject ? this.#selectKeys(content.keys) : content.keys;
    this.#subject = subject;
    this.#arrangeRows(keys);
    this.#fillRows(content);
    const columnCount = this.#measureColumnCount();
    if (columnCount !== this.#columnCount) {
      this.#columnCount = columnCount;
      this.#fillRows(content);
    }
    this.#updateTabStop();
    return keys.some((key, index) => key !== content.keys[index]);
  }

  /** @param {string[]} currentKeys */
  #selectKeys(currentKeys) {
    const shownKeys = [...this.#rows.keys()];
    if (this.#pointer !== null && performance.now() - this.#pointer.movedAtMs < POINTER_REST_DELAY_MS) {
      return [...new Set([...shownKeys, ...currentKeys])].slice(0, Math.max(shownKeys.length, currentKeys.length));
    }
    // A focused row moves with its key, and stays if its key has left.
    const focusedKey = this.#findKey(this.#body.querySelector(":focus-visible"));
    const isPinned = (/** @type {string} */ key) =>
      key === this.#pointer?.key || (key === focusedKey && !currentKeys.includes(key));
    const keys = currentKeys.filter((key) => !isPinned(key));
    shownKeys.forEach((key, index) => isPinned(key) && keys.splice(index, 0, key));
    return keys;
  }

  /**
   * Moving an element drops its focus, so the other rows move around the focused one.
   * @param {string[]} keys
   */
  #arrangeRows(keys) {
    const rows = new Map(keys.map((key) => [key, this.#rows.get(key) ?? document.createElement("tr")]));
    this.#rows.forEach((row, key) => rows.has(key) || row.remove());
    this.#rows = rows;
    let next = this.#body.firstElementChild;
    for (const row of rows.values()) {
      if (row === next || row.contains(document.activeElement)) next = row.nextElementSibling;
      else this.#body.insertBefore(row, next);
    }
  }

  /** @param {KeyRowContent} content */
  #fillRows({ createCells, getShare }) {
    const titles = [...this.#rows.keys()].map(escapeKey);
    const texts = abbreviateTexts(titles, this.#columnCount);
    [...this.#rows].forEach(([key, row], index) => {
      const keyCell = { text: texts[index], className: "key", title: titles[index], href: createViewUrl({ key }) };
      updateRow(row, createCells(key, keyCell), getShare?.(key));
    });
  }

  /** Returns how many characters fit in a key's cell. */
  #measureColumnCount() {
    const cell = this.#body.querySelector("td.key");
    if (cell === null || cell.clientWidth === 0) return this.#columnCount;
    const style = getComputedStyle(cell);
    const width = cell.clientWidth - parseFloat(style.paddingLeft) - parseFloat(style.paddingRight);
    const lineCount = Number(style.getPropertyValue("--line-count"));
    return lineCount * Math.floor(width / parseFloat(style.getPropertyValue("--character-width")));
  }

  #updateTabStop() {
    const links = [...this.#body.querySelectorAll("a")];
    const tabStop = links.find((link) => link === document.activeElement) ?? links[0];
    links.forEach((link) => (link.tabIndex = link === tabStop ? 0 : -1));
  }

  /** @param {EventTarget | null} target */
  #findKey(target) {
    return [...this.#rows].find(([, row]) => target instanceof Node && row.contains(target))?.[0];
  }
}
