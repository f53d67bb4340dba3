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
  const eventCount = sites.reduce((sum, { watermark }) => sum + (watermark ?? NaN), 0);
  const rankedSum = answer?.ranking.reduce((sum, entry) => sum + entry.count_min, 0n) ?? 0n;
  const texts = {
    "total-count-label": `Total ${definition?.weight ?? "count"}`,
    "total-count": answer?.total === undefined ? "–" : formatCount(answer.total),
    "total-share-label": answer?.ranking.length
      ? `Share of the top ${formatCount(answer.ranking.length)}`
      : "Share of the top",
    "total-share": formatShare(rankedSum, answer?.total),
    "total-events": answer && !Number.isNaN(eventCount) ? formatCount(eventCount) : "–",
    "total-rate": formatRate(isCurrent ? answer?.event_rate : undefined),
    "total-sites": answer ? `${formatCount(reportingCount)} of ${formatCount(activeSites.length)}` : "–",
  };
  Object.entries(texts).forEach(([id, text]) => setText(getElement(id), text));
}
