/** @file The figures above the ranking. */

/** @import {SiteRow} from "./sites.js" */
/** @import {Answer, Definition} from "./types.js" */

import { getElement, setText } from "./dom.js";
import { formatCount, formatRate, formatShare } from "./format.js";

/**
 * @param {Answer | null} answer
 * @param {Definition | undefined} definition
 * @param {SiteRow[]} sites
 * @param {boolean} isCurrent whether answer is live and its stream is connected
 */
export function renderTotals(answer, definition, sites, isCurrent) {
  const activeSites = sites.filter(({ state }) => state !== "retired");
  const reportingCount = sites.filter(({ state }) => ["current", "reporting", "lagging"].includes(state)).length;
  const eventCount = answer ? sumEvents(answer, sites) : NaN;
  const hasSites = answer && (sites.length > 0 || !answer.site_count);
  const rankedSum = answer?.ranking.reduce((sum, entry) => sum + entry.count_min, 0n) ?? 0n;
  const texts = {
    "total-count-label": `Total ${definition?.weight ?? "count"}`,
    "total-count": answer?.total === undefined ? "–" : formatCount(answer.total),
    "total-share-label": answer?.ranking.length
      ? `Share of the top ${formatCount(answer.ranking.length)}`
      : "Share of the top",
    "total-share": formatShare(rankedSum, answer?.total),
    "total-events": Number.isNaN(eventCount) ? "–" : formatCount(eventCount),
    "total-rate": formatRate(isCurrent ? answer?.event_rate : undefined),
    "total-sites": hasSites ? `${formatCount(reportingCount)} of ${formatCount(activeSites.length)}` : "–",
  };
  Object.entries(texts).forEach(([id, text]) => setText(getElement(id), text));
}

/**
 * The sum of a summary is newer than the polled sites, but lacks the excluded ones.
 * @param {Answer} answer
 * @param {SiteRow[]} sites
 */
function sumEvents({ site_summary: summary, excluded_sites: excludedIds }, sites) {
  const sumWatermarks = (/** @type {SiteRow[]} */ rows) => rows.reduce((sum, row) => sum + (row.watermark ?? NaN), 0);
  const excluded = sites.filter(({ id }) => excludedIds.includes(id));
  return Math.max(sumWatermarks(sites), summary ? summary.watermark_sum + sumWatermarks(excluded) : 0);
}
