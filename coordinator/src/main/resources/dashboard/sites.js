/** @file One cell for each site, a legend, and a table of the sites that are furthest behind. */

/** @import {Answer, Site} from "./types.js" */

import { getElement, updateCell, updateChildren, updateRows } from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";

/** Most urgent first. */
const STATES = /** @type {const} */ ([
  "log-lost",
  "unreachable",
  "stale",
  "excluded",
  "lagging",
  "reporting",
  "current",
  "retired",
]);
const MAX_LABELLED_SITE_COUNT = 36;
const GRID_AREA_PIXELS = 90_000;
const MIN_TABLE_ROW_COUNT = 3;
const MAX_TABLE_ROW_COUNT = 8;
const ID_ORDER = new Intl.Collator("en", { numeric: true });

/** @typedef {{id: string, state: typeof STATES[number], lagMs: number, watermark?: number, laggingSenderCount?: number}} SiteRow */

/** @type {{ids: string, order: number[]}} the last sort of the sites by ID, which takes longer than the rest of a render */
let lastSort = { ids: "", order: [] };
/** @type {WeakMap<HTMLElement, string>} what each cell of the grid shows */
const cellContents = new WeakMap();

/**
 * Raises the lag of each stale site to the age of the proof: while no site reports, there is no new version. A fresh
 * site's lag does not use the browser's clock.
 * @param {Answer} answer the shown one, which gives the sites' states
 * @param {Answer | null} prefix lists every site, but is polled and can be older than answer; null to use only that
 * @param {number} nowMs
 * @returns {SiteRow[]} none for a summary without prefix
 */
export function describeSites(answer, prefix, nowMs) {
  if (answer.site_summary && prefix === null) return [];
  const ageMs = nowMs - Date.parse(answer.as_of);
  const excludedIds = new Set(answer.excluded_sites);
  const isUnlistedFresh = answer.site_summary?.omitted_count === 0;
  /** @type {Map<string, Site>} */
  const sites = new Map();
  for (const site of prefix?.sites ?? []) {
    sites.set(site.id, isUnlistedFresh && !excludedIds.has(site.id) ? markFresh(site) : site);
  }
  for (const site of answer.sites) {
    const polled = sites.get(site.id);
    const watermark = Math.max(site.watermark, polled?.watermark ?? 0);
    sites.set(site.id, { ...site, watermark, lag_ms: excludedIds.has(site.id) ? (polled?.lag_ms ?? -1) : site.lag_ms });
  }
  const listed = [...sites.values()].map((site) => ({
    id: site.id,
    state: getSiteState(site, answer),
    lagMs: site.stale && site.lag_ms >= 0 ? Math.max(site.lag_ms, ageMs) : site.lag_ms,
    watermark: site.watermark,
    laggingSenderCount: site.lagging_senders,
  }));
  const unlistedIds = answer.excluded_sites.filter((id) => !sites.has(id));
  return [...listed, ...unlistedIds.map((id) => ({ id, state: /** @type {const} */ ("excluded"), lagMs: -1 }))];
}

/**
 * @param {Site} polled
 * @returns {Site}
 */
function markFresh({ id, watermark, stale, lag_ms: lagMs }) {
  return { id, watermark, state: "active", stale: false, reachable: true, lag_ms: stale ? -1 : lagMs };
}

/**
 * A blocked answer is stale at every site, also at those that report in time.
 * @param {Site} site
 * @param {Answer} answer
 * @returns {SiteRow["state"]}
 */
function getSiteState(site, answer) {
  if (site.state !== "active") return site.state === "log_lost" ? "log-lost" : "retired";
  if (!site.reachable) return "unreachable";
  if (!site.stale) return site.lagging_senders ? "lagging" : "current";
  return answer.status === "blocked" ? "reporting" : "stale";
}

/**
 * @param {SiteRow[]} sites
 * @param {string} query part of a site ID
 */
export function renderSites(sites, query) {
  const matches = sites.filter((site) => site.id.toLowerCase().includes(query.trim().toLowerCase()));
  renderGrid(sortById(sites), new Set(matches));
  const legend = STATES.map((state) => ({ state, count: sites.filter((site) => site.state === state).length }))
    .filter(({ count }) => count > 0)
    .map(({ state, count }) => ({ text: `${formatCount(count)} ${formatState(state)}`, className: state }));
  updateChildren(getElement("site-legend"), "li", legend, updateCell);
  const urgentCount = matches.filter((site) => query !== "" || getUrgency(site) > 0).length;
  renderTable(matches, Math.min(Math.max(urgentCount, MIN_TABLE_ROW_COUNT), MAX_TABLE_ROW_COUNT));
}

/** @param {SiteRow[]} sites */
function sortById(sites) {
  const ids = sites.map((site) => site.id).join("\n");
  if (ids !== lastSort.ids) {
    lastSort = { ids, order: [...sites.keys()].sort((a, b) => ID_ORDER.compare(sites[a].id, sites[b].id)) };
  }
  return lastSort.order.map((index) => sites[index]);
}

/**
 * @param {SiteRow[]} sites
 * @param {Set<SiteRow>} matches
 */
function renderGrid(sites, matches) {
  const grid = getElement("site-grid");
  const isLabelled = sites.length <= MAX_LABELLED_SITE_COUNT;
  const cellPixels = Math.min(Math.max(Math.floor(0.85 * Math.sqrt(GRID_AREA_PIXELS / sites.length)), 4), 18);
  grid.classList.toggle("labelled", isLabelled);
  grid.style.setProperty("--cell", `${isLabelled ? 70 : cellPixels}px`);
  grid.style.setProperty("--gap", `${isLabelled ? 4 : Math.ceil(cellPixels / 8)}px`);
  updateChildren(grid, "div", sites, (cell, site) => {
    const state = site.state;
    const content = `${site.id} ${state} ${site.lagMs} ${matches.has(site)} ${isLabelled}`;
    if (cellContents.get(cell) === content) return;
    cellContents.set(cell, content);
    updateCell(cell, {
      text: isLabelled ? site.id : "",
      className: matches.has(site) ? state : `${state} unmatched`,
      title: `${site.id}: ${formatState(state)}, lag ${formatDuration(site.lagMs)}`,
    });
  });
}

/**
 * @param {SiteRow[]} sites
 * @param {number} rowCount
 */
function renderTable(sites, rowCount) {
  const worst = sites.toSorted((a, b) => getUrgency(b) - getUrgency(a) || b.lagMs - a.lagMs).slice(0, rowCount);
  updateRows(getElement("site-rows"), worst, (site) => [
    { text: site.id, title: site.id },
    {
      text:
        site.state === "lagging"
          ? formatQuantity(site.laggingSenderCount ?? 0, "lagging sender")
          : formatState(site.state),
      className: site.state,
    },
    { text: formatDuration(site.lagMs), className: "number" },
    { text: site.watermark === undefined ? "–" : formatCount(site.watermark), className: "number" },
  ]);
}

/**
 * @param {SiteRow} site
 * @returns {number} positive if the site needs attention
 */
function getUrgency(site) {
  return STATES.indexOf("reporting") - STATES.indexOf(site.state);
}

/** @param {string} state */
function formatState(state) {
  return state === "lagging" ? "with lagging senders" : state.replace("-", " ");
}
