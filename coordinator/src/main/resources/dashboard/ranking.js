/** @file The ranking's table. */

/** @import {Cell} from "./dom.js" */
/** @import {RankingState} from "./ranking-state.js" */
/** @import {Answer, Definition, Entry} from "./types.js" */
/** @import {View} from "./view.js" */

import { hasCalendarWindow } from "./coverage.js";
import { downloadCsv } from "./csv.js";
import { getElement, setText } from "./dom.js";
import { formatAnswerTime, formatCompact, formatCount, formatRate, formatShare } from "./format.js";
import { KeyRows } from "./key-rows.js";
import { findMatches } from "./search.js";

const PAGE_ROW_COUNT = 200;

/**
 * @typedef {object} TableContent
 * @property {RankingState} ranking
 * @property {Answer} answer
 * @property {Definition | undefined} definition
 * @property {View} view
 * @property {boolean} isCurrent whether answer is live and its stream is connected
 * @property {boolean} isDisconnected whether answer is the last one of a stream that has ended
 */

export class RankingTable {
  #card = getElement("ranking");
  #rows;
  #rowLimit = PAGE_ROW_COUNT;

  /** @param {() => void} requestRender */
  constructor(requestRender) {
    this.#rows = new KeyRows(getElement("ranking-rows"), requestRender);
    getElement("ranking-more").addEventListener("click", () => {
      this.#rowLimit += PAGE_ROW_COUNT;
      requestRender();
    });
  }

  /** @param {TableContent | null} content null hides the table */
  render(content) {
    this.#card.hidden = content === null;
    if (content === null) return;
    const { ranking, answer, definition, view, isCurrent, isDisconnected } = content;
    const matches = findMatches(answer.ranking, view.search);
    const largestCount = answer.ranking[0]?.count_min ?? 0n;
    // In a sliding window, counts also fall, so their differences are no rates.
    const hasRates = isCurrent && ((definition?.window ?? "all") === "all" || hasCalendarWindow(definition));
    this.#card.style.setProperty("--count-length", String(formatCount(largestCount).length));
    this.#card.classList.toggle("without-rates", !hasRates);
    this.#card.classList.toggle("without-shares", answer.total === undefined);
    this.#card.classList.toggle(
      "without-margins",
      answer.ranking.every(isExact) && (!isCurrent || !!definition?.exact_counts),
    );

    const entries = new Map(answer.ranking.map((entry) => [entry.key, entry]));
    const createMovementCell = compareRanks(ranking.baseline.value?.answer);
    const isHeld = this.#rows.renderRows({
      subject: [ranking.name, ranking.createdAt, view.at, view.period, view.search],
      keys: matches.slice(0, this.#rowLimit).map(({ key }) => key),
      createCells: (key, keyCell) => {
        const entry = entries.get(key);
        return [
          { text: entry ? String(entry.rank) : "–", className: "rank" },
          entry ? createMovementCell(entry) : { text: answer.scope === "prefix" ? "" : "out", className: "move down" },
          keyCell,
          ...createFigureCells(entry, answer.total),
        ];
      },
      getShare: (key) => Number(entries.get(key)?.count_min ?? 0) / Math.max(1, Number(largestCount)),
    });

    const isSearch = view.search.trim() !== "";
    const hiddenRowCount = matches.length - this.#rowLimit;
    const texts = {
      "ranking-title": formatTitle(answer) + (isSearch ? `, ${formatCount(matches.length)} matching` : ""),
      "ranking-note": isHeld ? "Rows are held under the pointer" : describeBaseline(ranking.baseline, answer),
      "ranking-unit": definition?.weight ?? "Count",
      "ranking-empty": matches.length === 0 ? describeEmptyTable(answer, isSearch) : "",
      "ranking-more": hiddenRowCount > 0 ? `Show more (${formatCount(hiddenRowCount)} left)` : "",
    };
    Object.entries(texts).forEach(([id, text]) => setText(getElement(id), text));
    const exportButton = getElement("ranking-export");
    exportButton.toggleAttribute("disabled", matches.length === 0);
    exportButton.onclick = () => downloadCsv(ranking.name, { ...answer, ranking: matches }, isDisconnected);
  }
}

/** @param {Answer} answer */
function formatTitle({ k, scope }) {
  const title = `Top ${formatCount(k)}`;
  return { all: title, reachable: `${title} of the reachable sites`, prefix: "Leading ranks" }[scope ?? "all"];
}

/**
 * @param {Answer} answer
 * @param {boolean} isSearch
 */
function describeEmptyTable({ scope, ranking }, isSearch) {
  if (scope === "prefix" && ranking.length === 0) return "No rank is proved.";
  return isSearch
    ? "No ranked key matches. Look up counts any key."
    : "No events in this ranking. It counts from its creation on.";
}

/**
 * @param {RankingState["baseline"]} baseline
 * @param {Answer} answer the shown one
 */
function describeBaseline({ value, failure }, answer) {
  if (value === null) return failure === "" ? "" : "Movement is not available";
  const hasOtherSites = String(value.answer.excluded_sites) !== String(answer.excluded_sites);
  return [
    `Movement since ${formatAnswerTime(value.answer)}`,
    hasOtherSites ? ", over other sites" : "",
    value.isOldest ? ", where the history starts" : "",
  ].join("");
}

/**
 * @param {Answer | undefined} baseline
 * @returns {(entry: Entry) => Cell} creates the cell of an entry's movement since baseline
 */
function compareRanks(baseline) {
  const earlierRanks = new Map(baseline?.ranking.map(({ key, rank }) => [key, rank]));
  return ({ key, rank }) => {
    const earlierRank = earlierRanks.get(key);
    if (baseline === undefined || earlierRank === rank) return { text: "", className: "move" };
    if (earlierRank === undefined) {
      return baseline.scope === "prefix"
        ? { text: "?", className: "move", title: "Its earlier rank was not proved" }
        : { text: "new", className: "move up" };
    }
    return earlierRank > rank
      ? { text: `▲ ${earlierRank - rank}`, className: "move up" }
      : { text: `▼ ${rank - earlierRank}`, className: "move down" };
  };
}

/** @param {Entry} entry */
function isExact(entry) {
  return entry.count_min === entry.count_max;
}

/**
 * @param {Entry | undefined} entry
 * @param {bigint | undefined} total
 * @returns {Cell[]}
 */
function createFigureCells(entry, total) {
  if (entry === undefined) return ["count", "margin", "share", "rate"].map((className) => ({ text: "", className }));
  const { count_min: min, count_max: max } = entry;
  const title = isExact(entry) ? "exact" : `${formatCount(min)} to ${formatCount(max)}`;
  return [
    { text: formatCount(min), className: "count", title },
    { text: isExact(entry) ? "" : `+0..${formatCompact(Number(max - min))}`, className: "margin", title },
    { text: formatShare(min, total), className: "share" },
    { text: formatRate(entry.rate, "/s"), className: "rate" },
  ];
}
