/** @file Holds the page's state, and connects the data sources to the views. */

/** @import {Banner} from "./banner.js" */
/** @import {TableContent} from "./ranking.js" */
/** @import {RankingTrend} from "./trend.js" */
/** @import {RankingSummary, Replica} from "./types.js" */

import { describeAnswer, describeDisconnection, describeStoredAnswer, renderBanner } from "./banner.js";
import { renderChanges } from "./changes.js";
import { Connection } from "./connection.js";
import { getElement, setText, updateCell, updateChildren } from "./dom.js";
import { RankingFeed } from "./feed.js";
import { formatCompact, formatCount, formatRate, formatSiteList, formatTime } from "./format.js";
import { KeyPanel } from "./key-panel.js";
import { RankingTable } from "./ranking.js";
import { describeSites, renderSites } from "./sites.js";
import { StoredAnswer } from "./stored.js";
import { isTokenRequested, requestToken } from "./token.js";
import { addToolbarListeners, renderToolbar } from "./toolbar.js";
import { getView } from "./view.js";
import { WanHistory, estimateForwardingRate, renderWanChart } from "./wan.js";

const TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
const POLL_INTERVAL_MS = 1000;
const BASELINE_REFRESH_MS = 10_000;

const siteSearch = /** @type {HTMLInputElement} */ (getElement("site-search"));
const movementSelect = /** @type {HTMLSelectElement} */ (getElement("movement-select"));
const connection = new Connection(requestToken);
const keyPanel = new KeyPanel(connection);
const tables = {
  prefix: new RankingTable("prefix", requestRender),
  reachable: new RankingTable("reachable", requestRender),
  complete: new RankingTable("ranking", requestRender),
};
const wan = new WanHistory();
/** @type {RankingSummary[]} */
let rankings = [];
/** @type {Replica[]} */
let replicas = [];
let feed = new RankingFeed(connection, getRankingName(), requestRender);
/** The answer at the view's time. */
const stored = new StoredAnswer(connection, requestRender);
/** The answer that movement is measured from. */
const baseline = new StoredAnswer(connection, requestRender);
let isRenderRequested = false;

function getRankingName() {
  const names = rankings.map(({ name }) => name);
  return getView().ranking || (names.length === 0 || names.includes("default") ? "default" : names[0]);
}

function requestRender() {
  if (isRenderRequested) return;
  isRenderRequested = true;
  // Unlike an animation frame, a timer also runs in a hidden tab, whose title shows the status.
  setTimeout(() => {
    isRenderRequested = false;
    updateSources();
    render();
  });
}

/** Opens what the view names. Other requests wait for the stream's first answer, which proves the token. */
function updateSources() {
  const { at, key } = getView();
  if (feed.name !== getRankingName()) {
    feed.close();
    feed = new RankingFeed(connection, getRankingName(), requestRender);
  }
  if (feed.complete.answer === null) return;
  keyPanel.show(feed.path, key, at);
  stored.select(feed.path, at);
  const baselineMs = (Date.parse(at) || Date.now()) - 60_000 * Number(movementSelect.value);
  baseline.select(feed.path, new Date(baselineMs - (baselineMs % BASELINE_REFRESH_MS)).toISOString());
}

function render() {
  const view = getView();
  const isLive = view.at === "";
  renderBanner(createBanner(isLive));
  if (document.hidden) return;

  const trend = isLive ? feed.complete : stored.trend;
  const hasRates = isLive && feed.getDisconnectionCause() === null;
  renderToolbar(view, feed.name, rankings);
  renderTables(trend, hasRates, view.search);
  renderChanges(feed.complete);
  renderWanChart(wan.points);
  updateChildren(getElement("replicas"), "li", replicas, (item, { id, role }) => {
    const url = connection.replicaUrls.get(id);
    updateCell(item, { text: `${id} ${role}`, className: role, href: url && url + location.hash });
  });
  const sites = trend.answer === null ? [] : describeSites(trend.answer, isLive ? Date.now() : 0);
  setText(
    getElement("version"),
    trend.answer ? `version ${trend.answer.version} as of ${formatTime(trend.answer.as_of)} (${TIME_ZONE})` : "",
  );
  renderSites(sites, siteSearch.value);
  renderTotals(
    trend,
    hasRates,
    sites.map(({ state }) => state).filter((state) => state !== "retired"),
  );
}

/**
 * @param {boolean} isLive
 * @returns {Banner}
 */
function createBanner(isLive) {
  const answer = feed.complete.answer;
  const cause = feed.getDisconnectionCause();
  if (feed.isUnknown) {
    return { status: "unknown", title: `There is no ranking named ${feed.name}`, text: "Choose another one below." };
  }
  if (cause !== null) return describeDisconnection(answer, cause);
  if (isLive) return answer === null ? { status: "connecting" } : describeAnswer(answer);
  if (stored.trend.answer !== null) return describeStoredAnswer(stored.trend.answer);
  return { status: "history", title: `History: ${stored.failure || "loading"}` };
}

/**
 * While the complete ranking is blocked, the partial ones that still advance come first.
 * @param {RankingTrend} trend of the complete ranking
 * @param {boolean} isCurrent
 * @param {string} search
 */
function renderTables(trend, isCurrent, search) {
  const window = rankings.find(({ name }) => name === feed.name)?.definition.window ?? "all";
  // In a sliding window, counts also fall, so their differences are no rates.
  const common = { baseline: baseline.trend, hasRates: isCurrent && ["all", "hour", "day"].includes(window) };
  const fileName = feed.name === "default" ? "topk" : feed.name;
  const isBlocked = trend.answer?.status === "blocked";
  const provedCount = isCurrent && isBlocked ? (feed.prefix.answer?.ranking.length ?? 0) : 0;
  const reachable = isCurrent && trend.answer?.status !== "live" ? feed.reachable.answer : null;
  /** @type {Record<keyof tables, TableContent | null>} */
  const contents = {
    prefix:
      provedCount === 0
        ? null
        : {
            ...common,
            trend: feed.prefix,
            title: `Proved now: top ${formatCount(provedCount)}`,
            note: "These ranks are exact and current over all sites. The next one cannot be proved yet.",
            fileName: `${fileName}-prefix`,
          },
    reachable:
      reachable === null || reachable.excluded_sites.length === 0 || reachable.ranking.length === 0
        ? null
        : {
            ...common,
            trend: feed.reachable,
            title: "Reachable sites only",
            note: `Every event of ${formatSiteList(reachable.excluded_sites)} is excluded.`,
            fileName: `${fileName}-reachable`,
          },
    complete: trend.answer && {
      ...common,
      trend,
      title: `Top ${formatCount(trend.answer.k)}`,
      note: isBlocked ? `This is the last complete ranking, of ${formatTime(trend.answer.as_of)}.` : "",
      fileName,
    },
  };
  for (const part of /** @type {const} */ (["prefix", "reachable", "complete"])) {
    tables[part].render(contents[part], search);
  }
}

/**
 * @param {RankingTrend} trend
 * @param {boolean} hasRates
 * @param {string[]} siteStates of the sites that are not retired
 */
function renderTotals(trend, hasRates, siteStates) {
  const { actual, forwarding } = (hasRates && wan.points.at(-1)) || {};
  const reportingCount = siteStates.filter((state) => state === "current" || state === "reporting").length;
  const texts = {
    "total-events": trend.answer ? formatCount(trend.getEventCount()) : "–",
    "total-rate": formatRate(hasRates ? trend.findEventRate() : undefined),
    "total-sites": trend.answer ? `${formatCount(reportingCount)} of ${formatCount(siteStates.length)}` : "–",
    "total-wan": formatCompact(actual && actual / Math.max(1, siteStates.length), "B/s"),
    "total-saving": actual && forwarding && trend.findEventRate() ? formatRatio(forwarding / actual) : "–",
    "wan-actual": formatCompact(actual, "B/s"),
    "wan-forwarding": formatCompact(forwarding, "B/s"),
  };
  Object.entries(texts).forEach(([id, text]) => setText(getElement(id), text));
}

/** @param {number} ratio the cost of forwarding divided by the actual cost */
function formatRatio(ratio) {
  const factor = Math.max(ratio, 1 / ratio).toLocaleString("en-US", { maximumSignificantDigits: 2 });
  return `${factor}× ${ratio >= 1 ? "less" : "more"}`;
}

/**
 * Repeats task for the life of the page. The stream reports a lost connection, so a failure is only logged.
 * @param {() => Promise<void>} task
 */
async function pollForever(task) {
  for (;;) {
    if (!isTokenRequested()) await task().catch((error) => console.debug(error));
    requestRender();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

addToolbarListeners();
movementSelect.addEventListener("change", requestRender);
siteSearch.addEventListener("input", requestRender);
document.addEventListener("visibilitychange", requestRender);
addEventListener("hashchange", requestRender);
pollForever(async () => {
  replicas = (await connection.fetchStatus()).replicas;
  wan.addSample(replicas, estimateForwardingRate(feed.complete));
});
pollForever(async () => {
  rankings = (await connection.fetchJson("v1/rankings")).rankings;
});
pollForever(() => feed.pollPartialAnswers());
