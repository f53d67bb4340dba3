/** @file The status badge, and the banner for every state other than live. */

/** @import {Answer} from "./types.js" */

import { getElement, setText } from "./dom.js";
import { formatCount, formatSiteList, formatTime } from "./format.js";

const BLOCKED_CAUSES = {
  unreachable_sites: "The proof needs counts from sites that do not report",
  resolving: "Sites are still sending the counts that the proof needs",
  state_limit: "The proof needs more entries than --max-tracked-entries allows",
  link_limit: "The proof needs every key, and new keys arrive faster than the links carry them",
  merge_conflict: "A merged log is also counted elsewhere",
  total_limit: "A site's total has reached its limit, so the ranking has stopped",
};

/** @typedef {{status: string, title?: string, text?: string}} Banner it is hidden without a title */

/** @param {Banner} banner */
export function renderBanner({ status, title = "", text = "" }) {
  document.body.dataset.status = status;
  document.title = status === "live" ? "edgetopk" : `${status.toUpperCase()} · edgetopk`;
  setText(getElement("status"), status);
  getElement("banner").hidden = title === "";
  setText(getElement("banner-title"), title);
  setText(getElement("banner-text"), text);
}

/**
 * @param {Answer | null} answer
 * @param {string} cause the server's explanation, or ""
 * @returns {Banner}
 */
export function describeDisconnection(answer, cause) {
  const shown = answer === null ? "" : `This page shows the answer of ${formatTime(answer.as_of)}. `;
  return {
    status: "disconnected",
    title: "Disconnected: no coordinator has a current answer",
    text: `${shown}${cause === "" ? "No replica can be reached" : `A replica reports: ${cause}`}. Retrying.`,
  };
}

/**
 * @param {Answer} answer
 * @returns {Banner}
 */
export function describeStoredAnswer(answer) {
  return {
    status: "history",
    title: `History: the ranking of ${formatTime(answer.as_of)}`,
    text: answer.status === "live" ? "" : `It was ${answer.status} when it was stored.`,
  };
}

/**
 * @param {Answer} answer
 * @returns {Banner}
 */
export function describeAnswer(answer) {
  const banner = describeStatus(answer);
  const forkedIds = answer.sites.filter((site) => site.forked).map((site) => site.id);
  const offsetIds = answer.sites.filter((site) => site.clock_offset_ms).map((site) => site.id);
  const warnings = [
    forkedIds.length > 0 &&
      `Events that a second process of ${formatSiteList(forkedIds)} acknowledged are not counted.`,
    offsetIds.length > 0 && `A wrong clock shifts the windows of ${formatSiteList(offsetIds)}.`,
  ].filter(Boolean);
  if (warnings.length === 0) return banner;
  return { title: "Sites need attention", ...banner, text: [banner.text ?? "", ...warnings].join(" ").trim() };
}

/**
 * @param {Answer} answer
 * @returns {Banner}
 */
function describeStatus({ status, sites, as_of: asOf, blocked_by: blockedBy, blocked_reason: reason }) {
  if (status === "blocked") {
    const cause = BLOCKED_CAUSES[reason ?? "resolving"] ?? reason;
    return {
      status,
      title: `Blocked: the complete ranking has not advanced since ${formatTime(asOf)}`,
      text: `${cause}${blockedBy.length === 0 ? "" : `: ${formatSiteList(blockedBy)}`}.`,
    };
  }
  if (status === "degraded") {
    const ids = sites.filter((site) => site.stale && site.state !== "retired").map((site) => site.id);
    const progress = sites.some((site) => !site.stale)
      ? "The ranking advances with the other sites"
      : `The ranking has not advanced since ${formatTime(asOf)}`;
    return {
      status,
      title: `Degraded: ${formatCount(ids.length)} ${ids.length === 1 ? "site is" : "sites are"} stale`,
      text: `${progress}. It may lack recent events of ${formatSiteList(ids)}.`,
    };
  }
  return { status };
}
