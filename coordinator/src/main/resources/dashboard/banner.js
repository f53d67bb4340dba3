/** @file The status badge, and the banner that states what the shown answer covers. */

/** @import {RankingFeed} from "./feed.js" */
/** @import {RankingState} from "./ranking-state.js" */
/** @import {Answer, BlockedReason} from "./types.js" */
/** @import {View} from "./view.js" */

import { countActiveSites, countSites, describeCondition, getStartTime, INPUT_WARNINGS } from "./coverage.js";
import { getElement, setText } from "./dom.js";
import { formatAnswerTime, formatCount, formatQuantity, formatSiteList, formatTime } from "./format.js";
import { isLiveView } from "./view.js";

const BLOCKED_CAUSES = {
  unreachable_sites: "the proof needs counts from sites that do not report",
  resolving: "sites are still sending the counts that the proof needs",
  state_limit: "the proof needs more entries than --max-tracked-entries allows",
  link_limit: "the proof needs every key, and new keys arrive faster than the links carry them",
  merge_conflict: "a merged log is also counted elsewhere",
  total_limit: "a site's total has reached its limit",
};

/** @typedef {{status: string, title: string, sentences: string[]}} Banner */

/**
 * The banner is always shown, so that a change of status does not move the rows under the pointer.
 * @param {RankingFeed} feed
 * @param {View} view
 * @param {BlockedReason | undefined} blockedReason of the complete ranking now
 */
export function renderBanner(feed, view, blockedReason) {
  const { status, title, sentences } = createBanner(feed, view, blockedReason);
  const replacement = feed.wasReplaced && feed.ranking ? `${feed.name} was deleted and created again.` : "";
  document.body.dataset.status = status;
  document.title = status === "live" ? "edgetopk" : `${status.toUpperCase()} · edgetopk`;
  setText(getElement("status"), status);
  setText(getElement("banner-title"), title);
  setText(getElement("banner-text"), sentences.filter(Boolean).join(" "));
  setText(getElement("replacement"), replacement);
  // The key's dialog can cover the banner.
  setText(getElement("key-status"), status === "live" ? "" : [`${title}.`, ...sentences].filter(Boolean).join(" "));
}

/**
 * @param {RankingFeed} feed
 * @param {View} view
 * @param {BlockedReason | undefined} blockedReason
 * @returns {Banner}
 */
function createBanner(feed, view, blockedReason) {
  const { name, ranking } = feed;
  if (feed.isUnknown) {
    return { status: "unknown", title: `There is no ranking named ${name}`, sentences: ["Choose another one below."] };
  }
  const cause = feed.getDisconnectionCause();
  if (cause !== null) return describeDisconnection(ranking?.findAnswer(view), cause);
  if (ranking === null) return { status: "connecting", title: "Connecting", sentences: [] };
  return isLiveView(view) ? describeAnswer(ranking.current, blockedReason) : describeStoredAnswer(ranking);
}

/**
 * @param {Answer | null | undefined} answer
 * @param {string} cause the server's explanation, or ""
 * @returns {Banner}
 */
function describeDisconnection(answer, cause) {
  return {
    status: "disconnected",
    title: "Disconnected: no coordinator has a current answer",
    sentences: [
      answer ? `This page shows the answer of ${formatTime(answer.as_of)}.` : "",
      cause === "" ? "No replica can be reached." : `A replica reports: ${cause}.`,
      "Retrying.",
    ],
  };
}

/**
 * @param {RankingState} ranking
 * @returns {Banner}
 */
function describeStoredAnswer({ stored: { value: answer, failure }, createdAt }) {
  const status = "history";
  if (answer === null) {
    return failure === ""
      ? { status, title: "History: loading", sentences: [] }
      : {
          status,
          title: "History: no answer",
          sentences: [
            `The last request failed: ${failure}.`,
            createdAt ? `The ranking was created at ${formatTime(createdAt)}.` : "",
          ],
        };
  }
  const { status: storedStatus, title, sentences } = describeAnswer(answer, undefined);
  if (answer.final === undefined) {
    return {
      status,
      title: `History: the ranking of ${formatAnswerTime(answer)}`,
      sentences: [`${title}.`, ...sentences],
    };
  }
  const period = `the period from ${formatTime(answer.period_start ?? "")} to ${formatTime(answer.period_end ?? "")}`;
  const warnings = storedStatus === "live" ? [describeResets(answer)] : [`${title}.`, ...sentences];
  const countedFrom = getStartTime({ created_at: createdAt, ...answer });
  if (answer.final) {
    return {
      status: "final",
      title: `Final answer of ${period}`,
      sentences: [
        "Its counts are exact, and will not change.",
        countedFrom > (answer.period_start ?? "")
          ? `They start at the ranking's ${answer.counted_from ? "backfill" : "creation"}, ${formatTime(countedFrom)}.`
          : "",
        ...warnings,
      ],
    };
  }
  const awaitedIds = answer.awaited_sites ?? [];
  return {
    status: "provisional",
    title: `Not final: ${period}`,
    sentences: [
      awaitedIds.length === 0
        ? "It has no final answer; this is the last one that was proved."
        : `It waits for ${formatSiteList(awaitedIds)}.`,
      ...warnings,
    ],
  };
}

/**
 * @param {Answer} answer
 * @param {BlockedReason | undefined} blockedReason
 * @returns {Banner}
 */
function describeAnswer(answer, blockedReason) {
  const banner = describeScope(answer, blockedReason);
  const warnings = INPUT_WARNINGS.map((warning) => describeCondition(answer, ...warning));
  // After a reset the input is complete again, so the status stays live.
  const isIncomplete = banner.status === "live" && warnings.some(Boolean);
  warnings.push(describeResets(answer));
  return isIncomplete
    ? { status: "incomplete", title: "Incomplete input", sentences: warnings }
    : { ...banner, sentences: [...banner.sentences, ...warnings] };
}

/** @param {Answer} answer */
function describeResets(answer) {
  return describeCondition(answer, "lost_before", (ids) => `Events from before a reset may be missing at ${ids}.`);
}

/**
 * @param {Answer} answer
 * @param {BlockedReason | undefined} blockedReason
 * @returns {Banner}
 */
function describeScope(answer, blockedReason) {
  const { status, scope, as_of: asOf } = answer;
  const reason = answer.blocked_reason ?? blockedReason;
  const siteNote = describeCondition(answer, "blocking", (ids) => `: ${ids}`);
  const remedy = answer.remedy ? ` To continue, ${answer.remedy}.` : "";
  const blockage = reason
    ? `The complete ranking is blocked: ${BLOCKED_CAUSES[reason] ?? reason}${siteNote}.${remedy}`
    : "";
  if (status === "blocked") {
    return { status, title: `Blocked: no new answer since ${formatTime(asOf)}`, sentences: [blockage] };
  }
  const staleCount = countSites(answer, "stale");
  const staleness = describeCondition(
    answer,
    "stale",
    (ids) => `Recent events of ${ids} may be missing, and could change any rank.`,
  );
  const siteCount = countActiveSites(answer);
  if (scope === "reachable") {
    const excludedCount = countSites(answer, "excluded");
    return {
      status: "partial",
      title: `Reachable sites only: ${formatCount(siteCount)} of ${formatCount(siteCount + excludedCount)}`,
      sentences: [
        describeCondition(answer, "excluded", (ids) => `Every event of ${ids} is excluded.`),
        staleness,
        blockage,
      ],
    };
  }
  if (scope === "prefix") {
    const title = `Leading ranks only: ${formatCount(answer.ranking.length)} proved over each site's last report`;
    return { status: "partial", title, sentences: [staleness, blockage] };
  }
  if (staleCount === 0) {
    return {
      status: "live",
      title: `Exact over the ranking's ${formatQuantity(siteCount, "site")}`,
      sentences: [siteCount === 0 ? "No site counts for it yet." : "No site is missing or stale."],
    };
  }
  return {
    status: "degraded",
    title: `Degraded: ${formatQuantity(staleCount, "site")} ${staleCount === 1 ? "is" : "are"} stale`,
    sentences: [staleness, staleCount === siteCount ? `No site has reported since ${formatTime(asOf)}.` : ""],
  };
}
