/** @file The status badge, and the banner for every state other than live. */

/** @import {Answer} from "./types.js" */

import { getElement, setText, updateChildren } from "./dom.js";
import { escapeKey, formatCount, formatSiteList, formatTime } from "./format.js";
import { getUrgency } from "./sites.js";

const PREVIEW_KEY_COUNT = 3;

const BLOCKED_CAUSES = {
  unreachable_sites: "The proof needs counts from sites that do not report",
  resolving: "Sites are still sending the counts that the proof needs",
  state_limit: "The proof needs more entries than --max-tracked-entries allows",
};

/**
 * @param {Answer | null} answer
 * @param {Answer | null} reachableAnswer null unless some site is excluded from it
 * @param {string | null} disconnection null while connected, otherwise the server's explanation or ""
 */
export function renderBanner(answer, reachableAnswer, disconnection) {
  const status = disconnection === null ? (answer?.status ?? "connecting") : "disconnected";
  document.body.dataset.status = status;
  document.title = status === "live" ? "edgetopk" : `${status.toUpperCase()} · edgetopk`;
  setText(getElement("status"), status);

  const message =
    disconnection === null ? answer && describeAnswer(answer) : describeDisconnection(answer, disconnection);
  getElement("banner").hidden = message === null;
  setText(getElement("banner-title"), message?.title ?? "");
  setText(getElement("banner-text"), message?.text ?? "");

  getElement("banner-reachable").hidden = reachableAnswer === null || disconnection !== null;
  const preview = reachableAnswer?.ranking.slice(0, PREVIEW_KEY_COUNT) ?? [];
  updateChildren(getElement("banner-ranking"), "li", preview, (item, entry) =>
    updateChildren(item, "span", [escapeKey(entry.key)], setText),
  );
}

/**
 * @param {Answer | null} answer
 * @param {string} cause
 */
function describeDisconnection(answer, cause) {
  const shown = answer === null ? "" : `This page shows the answer of ${formatTime(answer.as_of)}. `;
  return {
    title: "Disconnected: no coordinator has a current answer",
    text: `${shown}${cause === "" ? "No replica can be reached" : `A replica reports: ${cause}`}. Retrying.`,
  };
}

/** @param {Answer} answer */
function describeAnswer(answer) {
  if (answer.status === "blocked") {
    const sites = answer.blocked_by.length === 0 ? "" : `: ${formatSiteList(answer.blocked_by)}`;
    return {
      title: `Blocked: the ranking has not advanced since ${formatTime(answer.as_of)}`,
      text: `${BLOCKED_CAUSES[answer.blocked_reason ?? "resolving"]}${sites}. The last proven ranking is shown.`,
    };
  }
  if (answer.status === "degraded") {
    const ids = answer.sites.filter((site) => getUrgency(site) > 0).map((site) => site.id);
    return {
      title: `Degraded: ${formatCount(ids.length)} ${ids.length === 1 ? "site is" : "sites are"} stale`,
      text: `The ranking is exact up to each site's watermark, and may lack recent events of ${formatSiteList(ids)}.`,
    };
  }
  return null;
}
