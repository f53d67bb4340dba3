/** @file The dialog of one key: its full text, its count by label and by site, and its history. */

/** @import {Connection} from "./connection.js" */
/** @import {Bounds, HistoryPoint, KeyTotal} from "./types.js" */

import { renderChart } from "./chart.js";
import { getFailureCause } from "./connection.js";
import { getElement, setText, updateRows } from "./dom.js";
import { escapeKey, formatBounds, formatCompact, formatTime } from "./format.js";
import { createViewUrl, openView } from "./view.js";

const STORED_ANSWER_INTERVAL_MS = 60_000;

export class KeyPanel {
  #dialog = /** @type {HTMLDialogElement} */ (getElement("key-dialog"));
  #range = /** @type {HTMLSelectElement} */ (getElement("key-range"));
  #connection;
  #subject = { path: "", key: "", at: "" };

  /** @param {Connection} connection */
  constructor(connection) {
    this.#connection = connection;
    this.#dialog.addEventListener("close", () => this.#dialog.open || openView({ key: "" }));
    this.#range.addEventListener("change", () => this.#loadHistory());
    // A count asks every site, so it is repeated only on request.
    getElement("key-refresh").addEventListener("click", () => this.#load());
  }

  /**
   * @param {string} path of the ranking
   * @param {string} key "" closes the dialog
   * @param {string} at the end of the history, or "" for now
   */
  show(path, key, at) {
    if (JSON.stringify(this.#subject) === JSON.stringify({ path, key, at })) return;
    this.#subject = { path, key, at };
    if (key === "") {
      this.#dialog.close();
      return;
    }
    setText(getElement("key-text"), escapeKey(key));
    if (!this.#dialog.open) this.#dialog.showModal();
    this.#load();
  }

  #load() {
    this.#loadSection("key-count", "count", {}, renderTotal);
    this.#loadHistory();
  }

  #loadHistory() {
    const toMs = this.#subject.at === "" ? Date.now() : Date.parse(this.#subject.at);
    const from = new Date(toMs - 3_600_000 * Number(this.#range.value)).toISOString();
    const range = this.#subject.at === "" ? { from } : { from, to: this.#subject.at };
    this.#loadSection("key-history", "history", range, (history) => renderHistory(history.points));
  }

  /**
   * @param {string} id of the section's details; its summary is the element `${id}-summary`
   * @param {string} resource
   * @param {Record<string, string | undefined>} parameters
   * @param {(response: any) => string} render returns the summary
   */
  async #loadSection(id, resource, parameters, render) {
    const subject = this.#subject;
    const [details, summary] = [getElement(id), getElement(`${id}-summary`)];
    details.hidden = true;
    setText(summary, "Loading…");
    try {
      const response = await this.#connection.fetchJson(`${subject.path}/${resource}`, {
        key: subject.key,
        ...parameters,
      });
      if (subject !== this.#subject) return;
      setText(summary, render(response));
      details.hidden = false;
    } catch (error) {
      if (subject === this.#subject) setText(summary, `Not available: ${getFailureCause(error) || "no response"}.`);
    }
  }
}

/**
 * @param {KeyTotal} total
 * @returns {string} the summary
 */
function renderTotal(total) {
  /** @type {Map<string, Bounds>} */
  const groups = new Map();
  /** @type {Map<string, Bounds>} */
  const sites = new Map();
  for (const site of total.sites) {
    const labels = Object.entries(site.labels ?? {}).map(([name, value]) => `${name}=${value}`);
    sites.set([site.id, ...labels].join("  "), site);
    for (const label of labels) {
      const sum = groups.get(label) ?? { count_min: 0n, count_max: 0n };
      groups.set(label, { count_min: sum.count_min + site.count_min, count_max: sum.count_max + site.count_max });
    }
  }
  renderShares("key-groups", groups, total);
  renderShares("key-sites", sites, total);
  if (total.count_max === 0n) return "No event in this ranking has exactly this key.";
  const lostSiteNote = total.count_min === total.count_max ? "" : " A site that did not reply gives a range.";
  return `${formatBounds(total)} at ${formatTime(Date.now())}.${lostSiteNote}`;
}

/**
 * @param {string} id of the table's container
 * @param {Map<string, Bounds>} parts by name
 * @param {Bounds} total
 */
function renderShares(id, parts, total) {
  /** @param {[string, Bounds]} part */
  const getShare = ([, bounds]) => Number(bounds.count_min) / Math.max(1, Number(total.count_min));
  getElement(id).hidden = parts.size === 0;
  updateRows(
    getElement(`${id}-rows`),
    [...parts].sort((a, b) => getShare(b) - getShare(a)),
    (part) => [
      { text: part[0], className: "bar", title: part[0] },
      { text: formatBounds(part[1]), className: "number" },
      { text: `${(100 * getShare(part)).toFixed(1)}%`, className: "number" },
    ],
    getShare,
  );
}

/**
 * @param {HistoryPoint[]} points oldest first
 * @returns {string} the summary
 */
function renderHistory(points) {
  const ranked = points.filter((point) => point.rank !== undefined);
  const maxCount = ranked.reduce((max, point) => Math.max(max, Number(point.count_min)), 1);
  const endMs = Date.parse(points.at(-1)?.time ?? "") || Date.now();
  getElement("key-chart").toggleAttribute("hidden", ranked.length === 0);
  renderChart(getElement("key-chart"), {
    startMs: Math.min(endMs - 10 * STORED_ANSWER_INTERVAL_MS, Date.parse(points[0]?.time ?? "") || endMs),
    endMs,
    maxGapMs: 1.9 * STORED_ANSWER_INTERVAL_MS,
    gridLines: [0, 0.5, 1].map((height) => ({ height, label: formatCompact(height * maxCount) })),
    series: {
      actual: ranked.map((point) => ({ timeMs: Date.parse(point.time), height: Number(point.count_min) / maxCount })),
    },
  });
  const rankChanges = points.filter((point, index) => index === 0 || point.rank !== points[index - 1].rank);
  updateRows(getElement("key-history-rows"), rankChanges.reverse(), (point) => [
    { text: formatTime(point.time), href: createViewUrl({ at: point.time, key: "" }), title: "Show the ranking then" },
    { text: point.rank === undefined ? "not ranked" : String(point.rank), className: "number" },
    { text: point.rank === undefined ? "" : formatCompact(Number(point.count_min)), className: "number" },
  ]);
  return describeHistory(points);
}

/** @param {HistoryPoint[]} points oldest first */
function describeHistory(points) {
  if (points.length === 0) return "No answer is stored for this range. One is stored each minute.";
  const lastIndex = points.findLastIndex((point) => point.rank !== undefined);
  if (lastIndex < 0) return "It was not ranked in any stored answer of this range.";
  const firstIndex = points.findLastIndex((point, index) => index < lastIndex && point.rank === undefined) + 1;
  const start =
    firstIndex === 0
      ? `Ranked since the first stored answer of this range, ${formatTime(points[0].time)}`
      : `Entered the ranking between ${formatTime(points[firstIndex - 1].time)} and ${formatTime(points[firstIndex].time)}`;
  return `${start}${lastIndex === points.length - 1 ? "" : `, and left it by ${formatTime(points[lastIndex + 1].time)}`}.`;
}
