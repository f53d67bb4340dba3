/** @file Holds the page's state, and connects the data sources to the views. */

/** @import {Replica} from "./types.js" */

import { renderBanner } from "./banner.js";
import { Connection } from "./connection.js";
import { getElement, setText, updateCell, updateChildren } from "./dom.js";
import { formatCompact, formatCount, formatRate, formatTime } from "./format.js";
import { RankingTrend } from "./trend.js";
import { RankingTable, renderChanges } from "./ranking.js";
import { getSiteState, renderSites, updateLags } from "./sites.js";
import { WanHistory, estimateForwardingRate, renderWanChart } from "./wan.js";

const POLL_INTERVAL_MS = 1000;
/** A failover that ends within the freshness promise shows no banner. */
const DISCONNECTION_DELAY_MS = 2000;

const scopeSelect = /** @type {HTMLSelectElement} */ (getElement("ranking-scope"));
const siteSearch = /** @type {HTMLInputElement} */ (getElement("site-search"));
const connection = new Connection();
const rankingTable = new RankingTable(requestRender);
const allSites = new RankingTrend();
const wan = new WanHistory();
let reachableSites = new RankingTrend();
/** @type {Replica[]} */
let replicas = [];
/** @type {{sinceMs: number, cause: string} | null} */
let disconnection = null;
let isRenderRequested = false;

function requestRender() {
  if (isRenderRequested) return;
  isRenderRequested = true;
  // Unlike an animation frame, a timer also runs in a hidden tab, whose title shows the status.
  setTimeout(() => {
    isRenderRequested = false;
    render();
  });
}

function render() {
  const answer = allSites.answer;
  const reachable = reachableSites.answer;
  const hasReachableRanking = reachable !== null && reachable.excluded_sites.length > 0 && reachable.ranking.length > 0;
  const cause =
    disconnection && Date.now() - disconnection.sinceMs >= DISCONNECTION_DELAY_MS ? disconnection.cause : null;
  renderBanner(answer, hasReachableRanking ? reachable : null, cause);
  if (document.hidden) return;

  scopeSelect.hidden = !hasReachableRanking;
  if (!hasReachableRanking) scopeSelect.value = "all";
  rankingTable.render(scopeSelect.value === "reachable" ? reachableSites : allSites);
  renderChanges(allSites.changes);
  renderWanChart(wan.points);
  const replicaCells = replicas.map(({ id, role }) => ({ text: `${id} ${role}`, className: role }));
  updateChildren(getElement("replicas"), "li", replicaCells, updateCell);
  if (answer !== null) {
    setText(getElement("version"), `version ${answer.version} as of ${formatTime(answer.as_of)}`);
    renderSites(updateLags(answer, Date.now()), siteSearch.value);
    renderTotals(answer.sites.map(getSiteState).filter((state) => state !== "retired"));
  }
}

/** @param {string[]} siteStates of the sites that are not retired */
function renderTotals(siteStates) {
  const { actual, forwarding } = wan.points.at(-1) ?? {};
  const currentCount = siteStates.filter((state) => state === "current").length;
  const texts = {
    "total-events": formatCount(allSites.getEventCount()),
    "total-rate": formatRate(disconnection ? undefined : allSites.findEventRate()),
    "total-sites": `${formatCount(currentCount)} of ${formatCount(siteStates.length)}`,
    "total-wan": formatCompact(actual && actual / Math.max(1, siteStates.length), "B/s"),
    "total-saving": actual && forwarding ? formatRatio(forwarding / actual) : "–",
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

/** @param {string | null} cause */
function handleConnection(cause) {
  disconnection =
    cause === null
      ? null
      : { sinceMs: disconnection?.sinceMs ?? Date.now(), cause: cause || (disconnection?.cause ?? "") };
  requestRender();
}

/**
 * @param {boolean} wasRefused
 * @returns {Promise<string>}
 */
function requestToken(wasRefused) {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("token-dialog"));
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  const message = wasRefused ? "The token was refused." : "This cluster needs a token.";
  setText(getElement("token-message"), `${message} Paste its read token, which is kept for this tab only.`);
  input.value = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => (input.checkValidity() ? resolve(input.value.trim()) : dialog.showModal());
  });
}

/**
 * Repeats task for the life of the page. The stream reports a lost connection, so a failure is only logged.
 * @param {() => Promise<void>} task
 */
async function pollForever(task) {
  for (;;) {
    await task().catch((error) => console.debug(error));
    requestRender();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

async function pollStatus() {
  if (getElement("token-dialog").hasAttribute("open")) return;
  replicas = (await connection.fetchStatus()).replicas;
  wan.addSample(replicas, estimateForwardingRate(allSites));
}

async function pollReachableAnswer() {
  if (allSites.answer === null || allSites.answer.status === "live") {
    reachableSites = new RankingTrend();
    return;
  }
  const answer = await connection.fetchReachableAnswer();
  if (answer === null) return;
  // Counts over different sites cannot be compared.
  if (String(answer.excluded_sites) !== String(reachableSites.answer?.excluded_sites))
    reachableSites = new RankingTrend();
  reachableSites.addAnswer(answer);
}

scopeSelect.addEventListener("change", requestRender);
siteSearch.addEventListener("input", requestRender);
document.addEventListener("visibilitychange", requestRender);
getElement("show-reachable").addEventListener("click", () => {
  scopeSelect.value = "reachable";
  requestRender();
});
connection.streamAnswers({
  handleAnswer: (answer) => allSites.addAnswer(answer),
  handleConnection,
  requestToken,
});
pollForever(pollStatus);
pollForever(pollReachableAnswer);
