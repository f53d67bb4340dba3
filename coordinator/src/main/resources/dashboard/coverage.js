/** @file Which events an answer covers. */

/** @import {Answer, Definition} from "./types.js" */

/**
 * Returns the sites whose recent events may be missing. A blocked answer is stale at every site.
 * @param {Answer} answer
 */
export function getStaleSiteIds({ sites }) {
  return sites.filter((site) => site.stale && site.state !== "retired").map((site) => site.id);
}

/**
 * Returns the time from which every site counts, or "" if the answer covers all events.
 * @param {Answer} answer
 */
export function getStartTime({ created_at: createdAt, sites }) {
  // The API's times have one format, so they sort as text.
  return [createdAt ?? "", ...sites.map((site) => site.window_start ?? "")].reduce((a, b) => (a > b ? a : b));
}

/** @param {Definition | undefined} definition */
export function hasCalendarWindow(definition) {
  return definition?.window === "hour" || definition?.window === "day";
}
