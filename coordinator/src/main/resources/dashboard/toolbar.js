/** @file The controls that choose the view, and the description of the chosen ranking. */

/** @import {RankingSummary} from "./types.js" */
/** @import {View} from "./view.js" */

import { getElement, setText, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { getView, openView, replaceView } from "./view.js";

const MINUTE_MS = 60_000;

const rankingSelect = /** @type {HTMLSelectElement} */ (getElement("ranking-select"));
const timeInput = /** @type {HTMLInputElement} */ (getElement("time"));
const keySearch = /** @type {HTMLInputElement} */ (getElement("key-search"));

export function addToolbarListeners() {
  rankingSelect.addEventListener("change", () => openView({ ranking: rankingSelect.value }));
  timeInput.addEventListener("change", () => openTime(Date.parse(timeInput.value)));
  getElement("time-earlier").addEventListener("click", () => openTime(getTimeMs() - MINUTE_MS));
  getElement("time-later").addEventListener("click", () => openTime(getTimeMs() + MINUTE_MS));
  getElement("time-live").addEventListener("click", () => openView({ at: "" }));
  keySearch.addEventListener("input", () => replaceView({ search: keySearch.value }));
  getElement("key-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const matches = document.querySelectorAll("#ranking td.key a");
    if (matches.length === 1 && !event.submitter?.matches(":hover")) {
      /** @type {HTMLElement} */ (matches[0]).click(); // Enter opens the only match, and a click the exact text.
    } else {
      openView({ key: keySearch.value.trim() });
    }
  });
  document.addEventListener("keydown", (event) => {
    if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
      event.preventDefault();
      keySearch.focus();
    }
  });
}

/**
 * @param {View} view
 * @param {string} name of the shown ranking
 * @param {RankingSummary[]} rankings
 */
export function renderToolbar({ at, search }, name, rankings) {
  const names = [...new Set([...rankings.map((ranking) => ranking.name), name])];
  updateChildren(rankingSelect, "option", names, setText);
  if (rankingSelect.value !== name) rankingSelect.value = name;
  if (document.activeElement !== keySearch) keySearch.value = search;
  if (document.activeElement !== timeInput) timeInput.value = at === "" ? "" : formatLocalTime(new Date(at));
  for (const id of ["time-later", "time-live"]) getElement(id).toggleAttribute("disabled", at === "");
  const summary = rankings.find((ranking) => ranking.name === name);
  setText(getElement("definition"), summary ? describeRanking(summary) : "");
}

/** @param {RankingSummary} summary */
function describeRanking({ definition, skipped, too_old: tooOld }) {
  const { key = ["key"], where = [], weight, window = "all", time_zone: timeZone = "UTC" } = definition;
  const period = `in this ${window} (${timeZone})`;
  const range = { all: "over all time", hour: period, day: period }[window] ?? `in the last ${window}`;
  return [
    `${weight ? `Sum of ${weight}` : "Events"} by ${key.join(" and ")} ${range}`,
    where.length === 0 ? "." : `, where ${where.join(" and ")}.`,
    skipped > 0 ? ` ${formatCount(skipped)} records lacked a valid field.` : "",
    tooOld > 0 ? ` ${formatCount(tooOld)} records arrived too late for the window.` : "",
  ].join("");
}

function getTimeMs() {
  return Date.parse(getView().at) || Date.now();
}

/** @param {number} timeMs NaN or a future time opens the live answer */
function openTime(timeMs) {
  openView({ at: timeMs < Date.now() ? new Date(timeMs).toISOString() : "" });
}

/**
 * Returns the value of a datetime-local input.
 * @param {Date} date
 */
function formatLocalTime(date) {
  return new Date(date.getTime() - date.getTimezoneOffset() * MINUTE_MS)
    .toISOString()
    .slice(0, "YYYY-MM-DDThh:mm".length);
}
