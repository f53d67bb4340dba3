/** @file The ranking table with its search and export, and the list of entries and exits. */

/** @import {Cell} from "./dom.js" */
/** @import {Change, RankingTrend} from "./trend.js" */
/** @import {Answer, Entry} from "./types.js" */

import { getElement, setText, updateChildren, updateRow } from "./dom.js";
import { escapeKey, formatCompact, formatCount, formatCsv, formatRate, formatSiteList, formatTime } from "./format.js";

const PAGE_ROW_COUNT = 200;

export class RankingTable {
  #search = /** @type {HTMLInputElement} */ (getElement("key-search"));
  #rowLimit = PAGE_ROW_COUNT;
  /** @type {Answer | null} the shown answer, with only the keys that match the search */
  #matches = null;

  /** @param {() => void} requestRender */
  constructor(requestRender) {
    this.#search.addEventListener("input", requestRender);
    getElement("export").addEventListener("click", () => this.#exportCsv());
    getElement("show-more").addEventListener("click", () => {
      this.#rowLimit += PAGE_ROW_COUNT;
      requestRender();
    });
    document.addEventListener("keydown", (event) => {
      if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
        event.preventDefault();
        this.#search.focus();
      }
    });
  }

  /** @param {RankingTrend} trend */
  render(trend) {
    const answer = trend.answer;
    if (answer === null) return;
    const query = this.#search.value.toLowerCase();
    const entries = answer.ranking.filter((entry) => escapeKey(entry.key).toLowerCase().includes(query));
    this.#matches = { ...answer, ranking: entries };
    const countLength = formatCount(answer.ranking[0]?.count_max ?? 0).length;
    getElement("ranking").style.setProperty("--count-length", String(countLength));
    updateChildren(getElement("ranking-rows"), "tr", entries.slice(0, this.#rowLimit), (row, entry) => {
      row.style.setProperty("--share", `${((100 * entry.count_min) / answer.ranking[0].count_min).toFixed(1)}%`);
      updateRow(row, createCells(entry, trend));
    });

    const matchCount = query === "" ? "" : `, ${formatCount(entries.length)} matching`;
    setText(getElement("ranking-title"), `Top ${formatCount(answer.k)}${matchCount}`);
    getElement("ranking-note").hidden = answer.excluded_sites.length === 0;
    setText(getElement("ranking-note"), `Every event of ${formatSiteList(answer.excluded_sites)} is excluded.`);
    getElement("ranking-empty").hidden = entries.length > 0;
    setText(
      getElement("ranking-empty"),
      query === "" ? "No events yet. Send some with edgetopk ship." : "No key matches.",
    );
    getElement("show-more").hidden = entries.length <= this.#rowLimit;
    setText(getElement("show-more"), `Show more (${formatCount(entries.length - this.#rowLimit)} left)`);
    getElement("export").toggleAttribute("disabled", entries.length === 0);
  }

  #exportCsv() {
    if (this.#matches === null) return;
    const link = document.createElement("a");
    link.href = URL.createObjectURL(new Blob([formatCsv(this.#matches)], { type: "text/csv;charset=utf-8" }));
    link.download = `topk-${this.#matches.excluded_sites.length > 0 ? "reachable-" : ""}${this.#matches.version}.csv`;
    link.click();
    URL.revokeObjectURL(link.href);
  }
}

/** @param {Change[]} changes */
export function renderChanges(changes) {
  getElement("changes-empty").hidden = changes.length > 0;
  updateChildren(getElement("change-rows"), "tr", changes, (row, { timeMs, key, rank, isEntry }) =>
    updateRow(row, [
      { text: formatTime(timeMs) },
      isEntry ? { text: `in at ${rank}`, className: "up" } : { text: `out from ${rank}`, className: "down" },
      createKeyCell(key),
    ]),
  );
}

/**
 * @param {Entry} entry
 * @param {RankingTrend} trend
 * @returns {Cell[]}
 */
function createCells(entry, trend) {
  const margin = entry.count_max - entry.count_min;
  const bounds = margin === 0 ? "exact" : `${formatCount(entry.count_min)} to ${formatCount(entry.count_max)}`;
  return [
    { text: String(entry.rank), className: "rank" },
    createMovementCell(trend.findRankGain(entry)),
    createKeyCell(entry.key),
    { text: formatCount(entry.count_min), className: "count", title: bounds },
    { text: margin === 0 ? "" : `+0..${formatCompact(margin)}`, className: "margin", title: bounds },
    { text: formatRate(trend.findKeyRate(entry.key)), className: "rate" },
  ];
}

/**
 * @param {string} key
 * @returns {Cell}
 */
function createKeyCell(key) {
  const text = escapeKey(key);
  return { text, className: "key", title: text };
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
