/** @file Which events an answer covers. */

/** @import {Answer, Definition, SiteCondition} from "./types.js" */

import { formatSiteList } from "./format.js";

/** A site's report may be this old before the site is stale. */
export const MAX_FRESH_AGE_MS = 2000;

/**
 * The causes for which an answer can lack traffic of a site that is not stale, each with its warning.
 * @type {["lagging_senders" | "forked" | "gap_first" | "clock_offset_ms", (ids: string) => string][]}
 */
export const INPUT_WARNINGS = [
  ["lagging_senders", (ids) => `Shippers have stopped or are behind their logs at ${ids}.`],
  ["forked", (ids) => `Events that a second process of ${ids} acknowledged are not counted.`],
  ["gap_first", (ids) => `Events from before they learned of this ranking may be missing at ${ids}.`],
  ["clock_offset_ms", (ids) => `A wrong clock shifts the windows of ${ids}.`],
];

/**
 * Returns the listed sites that have condition. A blocked answer is stale at every site.
 * @param {Answer} answer
 * @param {SiteCondition} condition
 */
function listSiteIds(answer, condition) {
  if (condition === "blocking") return answer.blocked_by;
  if (condition === "excluded") return answer.excluded_sites;
  const excludedIds = new Set(answer.excluded_sites);
  return answer.sites
    .filter((site) => (condition === "retired" ? site.state === "retired" : site[condition]))
    .filter((site) => !excludedIds.has(site.id) && !(condition === "stale" && site.state === "retired"))
    .map((site) => site.id);
}

/**
 * Returns how many sites have condition, listed or not.
 * @param {Answer} answer
 * @param {SiteCondition} condition
 */
export function countSites(answer, condition) {
  return answer.site_summary ? (answer.site_summary.counts[condition] ?? 0) : listSiteIds(answer, condition).length;
}

/**
 * Returns the number of sites that are neither excluded nor retired.
 * @param {Answer} answer
 */
export function countActiveSites(answer) {
  const siteCount = answer.site_count ?? answer.sites.length + answer.excluded_sites.length;
  return siteCount - countSites(answer, "excluded") - countSites(answer, "retired");
}

/**
 * Returns the text that formatSentence makes of the sites with condition, or "" if there are none.
 * @param {Answer} answer
 * @param {SiteCondition} condition
 * @param {(ids: string) => string} formatSentence
 */
export function describeCondition(answer, condition, formatSentence) {
  const siteCount = countSites(answer, condition);
  return siteCount === 0 ? "" : formatSentence(formatSiteList(listSiteIds(answer, condition), siteCount));
}

/** @param {Answer} answer */
export function hasIncompleteInput(answer) {
  return INPUT_WARNINGS.some(([condition]) => countSites(answer, condition) > 0);
}

/**
 * Returns whether time is that of a ranking's first answer, in which sites are stale only because they have yet to report.
 * @param {string} time
 * @param {string | undefined} createdAt
 */
export function isCreationTime(time, createdAt) {
  return Math.abs(Date.parse(time) - Date.parse(createdAt ?? "")) <= MAX_FRESH_AGE_MS;
}

/**
 * Returns the listed sites whose events answer lacks in whole or in part: those excluded, stale or with incomplete input.
 * @param {Answer} answer
 */
export function getMissingSiteIds({ sites, excluded_sites: excludedIds }) {
  const incomplete = sites.filter(
    (site) => site.state !== "retired" && (site.stale || INPUT_WARNINGS.some(([condition]) => site[condition])),
  );
  return [...new Set([...excludedIds, ...incomplete.map((site) => site.id)])];
}

/**
 * Returns getMissingSiteIds, and the sites whose earlier events answer lacks for good, in the order of `edgetopk top`.
 * @param {Answer} answer
 */
export function getIncompleteSiteIds(answer) {
  const missingIds = new Set(getMissingSiteIds(answer));
  const sites = answer.sites.filter((site) => missingIds.has(site.id) || site.gap_first || site.lost_before || site.forked);
  return [...new Set([...answer.excluded_sites, ...sites.map((site) => site.id)])];
}

/**
 * Returns the time from which every site counts, or "" if the answer covers all events. A ranking that is younger than its window
 * starts at its creation or backfill only if it leaves out events that were saved before.
 * @param {Answer} answer
 */
export function getStartTime(answer) {
  const { sites, site_summary: summary } = answer;
  const windowStart =
    answer.period_start ?? findLatestTime((summary ? [summary] : sites).map((part) => part.window_start ?? ""));
  const coversWholeLogs =
    (summary ? summary.max_first === 1 : sites.every((site) => site.first === 1)) &&
    countSites(answer, "retired") === 0 &&
    sites.every((site) => site.generation === 1);
  return windowStart && coversWholeLogs
    ? windowStart
    : findLatestTime([windowStart, answer.counted_from ?? answer.created_at ?? ""]);
}

/**
 * The API's times have one format, so they sort as text.
 * @param {string[]} times
 */
function findLatestTime(times) {
  return times.reduce((a, b) => (a > b ? a : b), "");
}

/** @param {Definition | undefined} definition */
export function hasCalendarWindow(definition) {
  return ["hour", "day", "week", "month"].includes(definition?.window ?? "");
}
