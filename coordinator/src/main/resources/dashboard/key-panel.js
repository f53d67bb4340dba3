/** @file The dialog of one key: its full text, its rank, its count by label and by site, and its history. */

/** @import {RankingState} from "./ranking-state.js" */
/** @import {Resource} from "./resource.js" */
/** @import {Answer, Bounds, Definition, HistoryPoint, KeyTotal, SiteCount} from "./types.js" */
/** @import {View} from "./view.js" */

import { renderChart } from "./chart.js";
import { describeCondition, isCreationTime } from "./coverage.js";
import { getElement, setText, updateRows } from "./dom.js";
import {
  escapeKey,
  formatAnswerTime,
  formatBounds,
  formatCompact,
  formatDefinition,
  formatDuration,
  formatQuantity,
  formatShare,
  formatSiteList,
  formatTime,
} from "./format.js";
import { NO_KEY, createViewUrl, isLiveView, openView } from "./view.js";

const STORED_ANSWER_INTERVAL_MS = 60_000;

/** The sites or labels beyond these share one row. */
const MAX_SHARE_ROW_COUNT = 400;

export class KeyPanel {
  #dialog = /** @type {HTMLDialogElement} */ (getElement("key-dialog"));
  #isShown = false;
  #requestRender;

  /** @param {() => void} requestRender */
  constructor(requestRender) {
    this.#requestRender = requestRender;
    this.#dialog.addEventListener("close", () => {
      if (!this.#isShown || this.#dialog.open) return; // The view has closed it, not the user.
      this.#isShown = false;
      openView(NO_KEY);
    });
  }

  /**
   * @param {RankingState | null} ranking
   * @param {Definition | undefined} definition
   * @param {View} view
   */
  render(ranking, definition, view) {
    if (ranking === null || view.key === "") {
      this.#isShown = false;
      this.#dialog.close();
      return;
    }
    if (!this.#isShown) this.#dialog.showModal();
    this.#isShown = true;
    const unit = definition ? ` ${definition.weight ?? "events"}` : "";
    const answer = ranking.findAnswer(view);
    setText(getElement("key-text"), escapeKey(view.key));
    setText(
      getElement("key-ranking"),
      `Ranking ${ranking.name}${definition ? `: ${formatDefinition(definition)}` : ""}.`,
    );
    setText(getElement("key-rank"), answer ? describeRank(answer, view.key, unit) : "");
    renderSection("key-count", ranking.keyCount, (total) => renderTotal(total, unit, isLiveView(view)));
    const countAgeMs = Date.now() - (ranking.keyCount.value?.receivedAtMs ?? NaN);
    setText(getElement("key-count-age"), countAgeMs >= 1000 ? `counted ${formatDuration(countAgeMs)} ago` : "");
    renderSection("key-history", ranking.keyHistory, ({ points }) =>
      renderHistory(
        points.map((point) =>
          isCreationTime(point.time, ranking.createdAt) ? { ...point, status: undefined, incomplete_sites: 0 } : point,
        ),
        isLiveView(view),
      ),
    );
    getElement("key-refresh").onclick = () => {
      ranking.discardKeyData();
      this.#requestRender();
    };
  }
}

/**
 * @template T
 * @param {string} id of the section's details; its summary is the element `${id}-summary`
 * @param {Resource<T>} resource
 * @param {(value: T) => string} renderDetails returns the summary
 */
function renderSection(id, { value, failure }, renderDetails) {
  getElement(id).hidden = value === null;
  const placeholder = failure === "" ? "Loading…" : `Not available: ${failure}.`;
  setText(getElement(`${id}-summary`), value === null ? placeholder : renderDetails(value));
}

/**
 * @param {Answer} answer
 * @param {string} key
 * @param {string} unit
 */
function describeRank(answer, key, unit) {
  const entry = answer.ranking.find((other) => other.key === key);
  const excluded = describeCondition(answer, "excluded", (ids) => `, without ${ids}`);
  const time = `at ${formatAnswerTime(answer)}${excluded}`;
  if (entry === undefined) return `${answer.scope === "prefix" ? "Not among the proved ranks" : "Not ranked"} ${time}.`;
  const share = answer.total ? `, ${formatShare(entry.count_min, answer.total)} of the total` : "";
  return `Rank ${entry.rank} ${time}: ${formatBounds(entry)}${unit}${share}.`;
}

/**
 * @param {KeyTotal & {receivedAtMs: number}} total
 * @param {string} unit
 * @param {boolean} isLive
 * @returns {string} the summary
 */
function renderTotal(total, unit, isLive) {
  /** @type {Map<string, SiteCount[]>} */
  const groups = new Map();
  /** @type {Map<string, SiteCount[]>} */
  const sites = new Map();
  for (const site of total.sites) {
    const labels = Object.entries(site.labels ?? {}).map(([name, value]) => `${name}=${value}`);
    sites.set([site.id, ...labels].join("  "), [site]);
    labels.forEach((label) => groups.get(label)?.push(site) ?? groups.set(label, [site]));
  }
  renderShares("key-groups", groups, total);
  renderShares("key-sites", sites, total);
  const staleIds = total.sites.filter((site) => site.stale).map((site) => site.id);
  const time = formatTime(total.receivedAtMs);
  return [
    total.count_max === 0n
      ? `The ranking counts no event of exactly this key at ${time}.`
      : `${formatBounds(total)}${unit} at ${time}.`,
    staleIds.length === 0
      ? ""
      : ` The count of ${formatSiteList(staleIds)} is not current: it is the last one reported.`,
    isLive ? "" : " Counts by site are not stored for earlier times.",
  ].join("");
}

/**
 * @param {SiteCount[]} sites
 * @param {"count_min" | "count_max" | "total"} field
 */
function sumField(sites, field) {
  return sites.reduce((sum, site) => sum + (site[field] ?? 0n), 0n);
}

/**
 * @param {string} name
 * @param {SiteCount[]} sites
 */
function createShareRow(name, sites) {
  const staleCount = sites.filter((site) => site.stale).length;
  return {
    name: name + (staleCount === 0 ? "" : sites.length === 1 ? "  (stale)" : `  (${staleCount} stale)`),
    count_min: sumField(sites, "count_min"),
    count_max: sumField(sites, "count_max"),
    total: sites.every((site) => site.total !== undefined) ? sumField(sites, "total") : undefined,
    className: staleCount === 0 ? "bar" : "bar warning",
  };
}

/**
 * @param {string} id of the table's container
 * @param {Map<string, SiteCount[]>} parts by name
 * @param {Bounds} total
 */
function renderShares(id, parts, total) {
  const sorted = [...parts]
    .map(([name, sites]) => ({ name, sites, count: sumField(sites, "count_min") }))
    .sort((a, b) => Number(b.count - a.count));
  const rows = sorted.slice(0, MAX_SHARE_ROW_COUNT).map(({ name, sites }) => createShareRow(name, sites));
  const rest = sorted.slice(MAX_SHARE_ROW_COUNT);
  if (rest.length > 0) {
    rows.push(createShareRow(formatQuantity(rest.length, "other"), [...new Set(rest.flatMap(({ sites }) => sites))]));
  }
  getElement(id).hidden = rows.length === 0 || total.count_max === 0n;
  updateRows(
    getElement(`${id}-rows`),
    rows,
    (row) => [
      { text: row.name, className: row.className },
      { text: formatBounds(row), className: "number" },
      { text: formatShare(row.count_min, total.count_min), className: "number" },
      { text: formatShare(row.count_min, row.total), className: "number" },
    ],
    (row) => Number(row.count_min) / Math.max(1, Number(total.count_min)),
  );
}

/**
 * @param {HistoryPoint[]} points oldest first
 * @param {boolean} isLive whether the last point is the current answer
 * @returns {string} the summary
 */
function renderHistory(points, isLive) {
  // In a large network some site is always down, so a point counts as lacking sites only if it lacks more than others.
  const usualCount = points.reduce(
    (min, point) => (isPartial(point) ? min : Math.min(min, point.incomplete_sites ?? 0)),
    Infinity,
  );
  /** @param {HistoryPoint} point */
  const isComparable = (point) => !isPartial(point) && (point.incomplete_sites ?? 0) === usualCount;
  const ranked = points.filter((point) => point.rank !== undefined);
  const maxCount = ranked.reduce((max, point) => Math.max(max, Number(point.count_min)), 1);
  const endMs = Date.parse(points.at(-1)?.time ?? "") || Date.now();
  /** @param {HistoryPoint} point */
  const createChartPoint = (point) => ({ timeMs: Date.parse(point.time), height: Number(point.count_min) / maxCount });
  getElement("key-chart").toggleAttribute("hidden", ranked.length === 0);
  renderChart(getElement("key-chart"), {
    startMs: Math.min(endMs - 10 * STORED_ANSWER_INTERVAL_MS, Date.parse(points[0]?.time ?? "") || endMs),
    endMs,
    maxGapMs: 1.9 * STORED_ANSWER_INTERVAL_MS,
    gridLines: [0, 0.5, 1].map((height) => ({ height, label: formatCompact(height * maxCount) })),
    series: {
      actual: ranked.filter(isComparable).map(createChartPoint),
      partial: ranked.filter((point) => !isComparable(point)).map(createChartPoint),
    },
  });
  const rankChanges = points.filter(
    (point, index) => index === 0 || formatRank(point) !== formatRank(points[index - 1]),
  );
  updateRows(getElement("key-history-rows"), rankChanges.reverse(), (point) => [
    {
      text: formatTime(point.time),
      href: createViewUrl({ at: isLive && point === points.at(-1) ? "" : point.time, period: "", ...NO_KEY }),
      title: "Show the ranking then",
    },
    { text: formatRank(point), className: getCoverageName(point) ? "number warning" : "number" },
    { text: point.rank === undefined ? "" : formatCompact(Number(point.count_min)), className: "number" },
  ]);
  if (points.length === 0) return "No answer is stored for this range. One is stored each minute.";
  const partialCount = points.filter(isPartial).length;
  // A key that becomes hot during an outage is still ranked, but the outage can explain its absence.
  const conclusive = points.filter((point) => isComparable(point) || (!isPartial(point) && point.rank !== undefined));
  const degradedCount = points.length - conclusive.length - partialCount;
  return [
    describeHistory(conclusive, isComparable),
    partialCount > 0 ? ` This omits ${formatQuantity(partialCount, "partial answer")}, of the reachable sites only.` : "",
    degradedCount > 0
      ? ` This omits ${formatQuantity(degradedCount, "degraded answer")}, in which a site's events were missing.`
      : "",
    usualCount > 0 && usualCount < Infinity
      ? ` Events of at least ${formatQuantity(usualCount, "site")} were missing throughout.`
      : "",
  ].join("");
}

/**
 * Returns whether the point's answer excludes sites, so that its rank and count are not comparable with the others.
 * @param {HistoryPoint} point
 */
function isPartial(point) {
  return point.scope === "reachable";
}

/** @param {HistoryPoint} point */
function formatRank(point) {
  const coverage = getCoverageName(point);
  return `${point.rank ?? "not ranked"}${coverage ? ` (${coverage})` : ""}`;
}

/**
 * Returns the status that the page's badge had, or "" if that was "live".
 * @param {HistoryPoint} point
 */
function getCoverageName(point) {
  return isPartial(point) ? "partial" : (point.status ?? (point.incomplete_sites ? "incomplete" : ""));
}

/**
 * @param {HistoryPoint[]} points oldest first
 * @param {(point: HistoryPoint) => boolean} isComparable whether the point lacks no more sites than any other
 */
function describeHistory(points, isComparable) {
  if (points.length === 0) return "No answer over all sites is stored for this range.";
  const lastIndex = points.findLastIndex((point) => point.rank !== undefined);
  if (lastIndex < 0) return "It was not ranked in any stored answer of this range.";
  const firstIndex = points.findLastIndex((point, index) => index < lastIndex && point.rank === undefined) + 1;
  const start =
    firstIndex === 0
      ? `Ranked since the first stored answer of this range, ${formatTime(points[0].time)}`
      : `Entered the ranking between ${formatTime(points[firstIndex - 1].time)} and ${formatTime(points[firstIndex].time)}`;
  const outage = firstIndex === 0 || isComparable(points[firstIndex]) ? "" : ", while a site's events were missing";
  return `${start}${outage}${lastIndex === points.length - 1 ? "" : `, and left it by ${formatTime(points[lastIndex + 1].time)}`}.`;
}
