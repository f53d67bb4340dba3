/** @file One ranking's table, with its export. */

/** @import {Cell} from "./dom.js" */
/** @import {RankingTrend} from "./trend.js" */
/** @import {Answer, Entry} from "./types.js" */

import { getChild, getElement, setText, updateRows } from "./dom.js";
import { escapeKey, formatCompact, formatCount, formatCsv, formatRate } from "./format.js";
import { createViewUrl } from "./view.js";

const PAGE_ROW_COUNT = 200;

/**
 * @typedef {object} TableContent
 * @property {string} title
 * @property {string} [note]
 * @property {string} fileName of the export, without the version
 * @property {RankingTrend} trend
 * @property {RankingTrend} baseline gives the movement. If it has no answer, the page's own first one does
 * @property {boolean} hasRates
 */

export class RankingTable {
  #card;
  #rowLimit = PAGE_ROW_COUNT;
  /** @type {{answer: Answer, fileName: string} | null} the shown answer, with only the keys that match the search */
  #export = null;

  /**
   * @param {string} id of the element to fill
   * @param {() => void} requestRender
   */
  constructor(id, requestRender) {
    this.#card = getElement(id);
    this.#card.append(/** @type {HTMLTemplateElement} */ (getElement("ranking-template")).content.cloneNode(true));
    getChild(this.#card, ".export").addEventListener("click", () => this.#exportCsv());
    getChild(this.#card, ".show-more").addEventListener("click", () => {
      this.#rowLimit += PAGE_ROW_COUNT;
      requestRender();
    });
  }

  /**
   * @param {TableContent | null} content null hides the table
   * @param {string} search
   */
  render(content, search) {
    const answer = content?.trend.answer;
    this.#card.hidden = !answer;
    if (!content || !answer) return;
    const query = search.trim().toLowerCase();
    const entries = answer.ranking.filter(({ key }) =>
      [key, escapeKey(key)].some((text) => text.toLowerCase().includes(query)),
    );
    this.#export = { answer: { ...answer, ranking: entries }, fileName: content.fileName };
    const largestCount = answer.ranking[0]?.count_min ?? 0n;
    this.#card.style.setProperty("--count-length", String(formatCount(largestCount).length));
    this.#card.classList.toggle("without-rates", !content.hasRates);
    updateRows(
      getChild(this.#card, "tbody"),
      entries.slice(0, this.#rowLimit),
      (entry) => createCells(entry, content),
      (entry) => Number(entry.count_min) / Number(largestCount),
    );

    const hiddenRowCount = entries.length - this.#rowLimit;
    const emptyText =
      query === ""
        ? "No events in this ranking. It counts from its creation on."
        : "No ranked key matches. Look up counts any key.";
    const texts = {
      h2: content.title + (query === "" ? "" : `, ${formatCount(entries.length)} matching`),
      ".note": content.note ?? "",
      ".empty": entries.length === 0 ? emptyText : "",
      ".show-more": hiddenRowCount > 0 ? `Show more (${formatCount(hiddenRowCount)} left)` : "",
    };
    Object.entries(texts).forEach(([selector, text]) => setText(getChild(this.#card, selector), text));
    getChild(this.#card, ".export").toggleAttribute("disabled", entries.length === 0);
  }

  #exportCsv() {
    if (this.#export === null) return;
    const { answer, fileName } = this.#export;
    const link = document.createElement("a");
    // Without a byte-order mark, Excel reads the file in the system's legacy encoding.
    link.href = URL.createObjectURL(new Blob(["\uFEFF", formatCsv(answer)], { type: "text/csv;charset=utf-8" }));
    link.download = `${fileName}-${answer.version}.csv`;
    link.click();
    URL.revokeObjectURL(link.href);
  }
}

/**
 * @param {string} key
 * @returns {Cell}
 */
export function createKeyCell(key) {
  const text = escapeKey(key);
  return { text, className: "key", title: text, href: createViewUrl({ key }) };
}

/**
 * @param {Entry} entry
 * @param {TableContent} content
 * @returns {Cell[]}
 */
function createCells(entry, { trend, baseline }) {
  const margin = Number(entry.count_max - entry.count_min);
  const bounds = margin === 0 ? "exact" : `${formatCount(entry.count_min)} to ${formatCount(entry.count_max)}`;
  return [
    { text: String(entry.rank), className: "rank" },
    createMovementCell((baseline.answer ? baseline : trend).findRankGain(entry)),
    createKeyCell(entry.key),
    { text: formatCount(entry.count_min), className: "count", title: bounds },
    { text: margin === 0 ? "" : `+0..${formatCompact(margin)}`, className: "margin", title: bounds },
    { text: formatRate(trend.findKeyRate(entry.key), "/s"), className: "rate" },
  ];
}

/**
 * @param {number | undefined} gain
 * @returns {Cell}
 */
function createMovementCell(gain) {
  if (gain === undefined) return { text: "new", className: "move up" };
  if (gain === 0) return { text: "", className: "move" };
  return gain > 0 ? { text: `▲ ${gain}`, className: "move up" } : { text: `▼ ${-gain}`, className: "move down" };
}
