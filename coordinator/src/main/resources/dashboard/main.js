/** @file Connects the view in the URL to the data sources, and renders the page from both. */

/** @import {RankingSummary, Replica} from "./types.js" */

import { renderBanner } from "./banner.js";
import { Breakdown } from "./breakdown.js";
import { ChangeList } from "./changes.js";
import { Connection } from "./connection.js";
import { getElement, setText, updateCell, updateChildren } from "./dom.js";
import { RankingFeed } from "./feed.js";
import { formatTime } from "./format.js";
import { KeyPanel } from "./key-panel.js";
import { RankingTable } from "./ranking.js";
import { findKeyToOpen } from "./search.js";
import { describeSites, renderSites } from "./sites.js";
import { isTokenRequested, requestToken } from "./token.js";
import { addToolbarListeners, renderToolbar } from "./toolbar.js";
import { renderTotals } from "./totals.js";
import { getView, isLiveView, openView, replaceView } from "./view.js";
import { WanHistory, renderWan } from "./wan.js";

const TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
const POLL_INTERVAL_MS = 1000;
const DEFAULT_RANKING = "default";

const connection = new Connection(requestToken);
const table = new RankingTable(requestRender);
const changeList = new ChangeList(requestRender);
const keyPanel = new KeyPanel(requestRender);
const breakdown = new Breakdown(connection, requestRender);
const wan = new WanHistory();
/** @type {RankingSummary[]} */
let summaries = [];
/** @type {Replica[]} */
let replicas = [];
let feed = new RankingFeed(connection, getView().ranking || DEFAULT_RANKING, requestRender);
let isRenderRequested = false;

function requestRender() {
  if (isRenderRequested) return;
  isRenderRequested = true;
  // Unlike an animation frame, a timer also runs in a hidden tab, whose title shows the status.
  setTimeout(() => {
    isRenderRequested = false;
    updateSources();
    renderPage();
  });
}

/** A URL without a ranking gets the one that is shown first, so that no deletion can switch the page to another. */
function updateSources() {
  if (getView().ranking === "") {
    const ranking =
      feed.ranking?.name ?? (summaries.find(({ name }) => name === DEFAULT_RANKING) ?? summaries[0])?.name;
    if (ranking !== undefined) replaceView({ ranking });
  }
  const view = getView();
  if (view.ranking !== "" && view.ranking !== feed.name) {
    feed.close();
    feed = new RankingFeed(connection, view.ranking, requestRender);
  }
  feed.ranking?.selectView(view);
  // A link must name its period, because the last one changes.
  const periodStart = feed.ranking?.stored.value?.period_start;
  if (view.period === "last" && periodStart) replaceView({ period: periodStart });
}

function renderPage() {
  const { ranking } = feed;
  const view = { ...getView(), ranking: feed.name };
  const summary = ranking?.findSummary(summaries);
  renderBanner(feed, view, summary?.blocked_reason);
  if (document.hidden) return;

  const answer = ranking?.findAnswer(view) ?? null;
  const definition = summary?.definition;
  const isLive = isLiveView(view);
  const isConnected = feed.getDisconnectionCause() === null;
  const isDisconnected = isLive && !isConnected;
  const isCurrent = isLive && isConnected && answer?.status !== "blocked";
  const sites = answer === null ? [] : describeSites(answer, ranking?.prefix.value ?? null, isLive ? Date.now() : 0);
  const names = summaries.map(({ name }) => name);
  renderToolbar(view, names, summary, answer);
  renderTotals(answer, definition, sites, isCurrent);
  table.render(ranking && answer && { ranking, answer, summary, view, isCurrent, isDisconnected });
  changeList.render(isLive && ranking ? ranking.changeLog : null);
  keyPanel.render(ranking, definition, view);
  breakdown.render(answer, definition, view);
  renderSites(sites, view.site);
  renderWan(wan.points, isLive && isConnected);
  updateChildren(getElement("replicas"), "li", replicas, (item, { id, role }) => {
    const url = connection.replicaUrls.get(id);
    updateCell(item, { text: `${id} ${role}`, className: role, href: url && url + location.hash });
  });
  setText(
    getElement("version"),
    answer ? `version ${answer.version} as of ${formatTime(answer.as_of)} (${TIME_ZONE})` : "",
  );
}

/**
 * @param {string} search
 * @param {boolean} allowsMatch whether the only match of search may be opened in its place
 */
async function openSearchedKey(search, allowsMatch) {
  const { ranking } = feed;
  const url = location.href;
  const entries = ranking?.findAnswer(getView())?.ranking ?? [];
  const key = await findKeyToOpen(entries, search, allowsMatch, async (text) => ranking?.hasEvents(text) ?? true);
  if (url === location.href) openView({ key });
}

/** The links serve all rankings, so their cost is compared with the events of a ranking over all sites. */
async function fetchClusterEventRate() {
  const names = summaries.filter(({ definition }) => definition.sites === undefined).map(({ name }) => name);
  if (names.includes(feed.name)) return feed.ranking?.current.event_rate;
  if (names.length === 0) return undefined;
  const path = `v1/rankings/${encodeURIComponent(names[0])}/current`;
  return (await connection.fetchJson(path, { limit: "1", rates: "true", sites: "summary" })).event_rate;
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

addToolbarListeners(openSearchedKey);
document.addEventListener("visibilitychange", requestRender);
addEventListener("hashchange", requestRender);
addEventListener("resize", requestRender);
pollForever(async () => {
  const eventRate = await fetchClusterEventRate().catch(() => undefined);
  replicas = (await connection.fetchStatus()).replicas;
  wan.addSample(replicas, eventRate);
});
pollForever(async () => {
  summaries = (await connection.fetchJson("v1/rankings")).rankings;
});
