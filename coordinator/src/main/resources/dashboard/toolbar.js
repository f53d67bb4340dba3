/** @file The controls that choose the view, and the description of the chosen ranking. */

/** @import {Answer, RankingSummary} from "./types.js" */
/** @import {View} from "./view.js" */

import { hasCalendarWindow } from "./coverage.js";
import { getElement, setText, updateChildren } from "./dom.js";
import { formatCount, formatDefinition, formatTime } from "./format.js";
import { getView, isLiveView, openView, replaceView } from "./view.js";

const MINUTE_MS = 60_000;

/** @param {string} id */
const getField = (id) => /** @type {HTMLInputElement} */ (getElement(id));
const timeInput = getField("time");
const keySearch = getField("key-search");

/** @type {[HTMLInputElement, keyof View][]} */
const SELECTS = [
  [getField("ranking-select"), "ranking"],
  [getField("movement-select"), "movement"],
  [getField("key-range"), "range"],
];
/** @type {[HTMLInputElement, keyof View][]} */
const SEARCH_FIELDS = [
  [keySearch, "search"],
  [getField("site-search"), "site"],
];

/** The view's time that timeInput stands for. While it is the same, the field keeps what the user is typing. */
let inputTime = "";
/** All changes of one visit to timeInput share an entry in the browser's history. */
let hasTimeEntry = false;

/** @param {(search: string, allowsMatch: boolean) => void} openSearchedKey */
export function addToolbarListeners(openSearchedKey) {
  for (const [select, name] of SELECTS) {
    // Another ranking need not have calendar periods.
    select.addEventListener("change", () =>
      openView({ ...(name === "ranking" && { period: "" }), [name]: select.value }),
    );
  }
  for (const [field, name] of SEARCH_FIELDS) {
    field.addEventListener("input", () => replaceView({ [name]: field.value }));
  }
  timeInput.addEventListener("change", () => {
    if (timeInput.validity.badInput) return;
    const change = createTimeChange(Date.parse(timeInput.value));
    if (change.at === getView().at) return;
    inputTime = change.at;
    (hasTimeEntry ? replaceView : openView)(change);
    hasTimeEntry = true;
  });
  timeInput.addEventListener("blur", () => showTime(getView().at));
  getElement("time-live").addEventListener("click", () => openView({ at: "", period: "" }));
  getElement("time-period").addEventListener("click", () => openView({ at: "", period: getView().at || "last" }));
  keySearch.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.isComposing) return;
    event.preventDefault();
    if (keySearch.value !== "") openSearchedKey(keySearch.value, true);
  });
  getElement("key-form").addEventListener("submit", (event) => {
    event.preventDefault();
    openSearchedKey(keySearch.value, false);
  });
  document.addEventListener("keydown", (event) => {
    if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
      event.preventDefault();
      keySearch.focus();
    }
  });
}

/**
 * @param {View} view with the name of the shown ranking
 * @param {string[]} names of all rankings
 * @param {RankingSummary | undefined} summary of the shown ranking
 * @param {Answer | null} answer the shown one
 */
export function renderToolbar(view, names, summary, answer) {
  updateChildren(getElement("ranking-select"), "option", [...new Set([...names, view.ranking])], setText);
  for (const [field, name] of [...SELECTS, ...SEARCH_FIELDS]) {
    if (field.value !== view[name]) field.value = view[name];
  }
  if (view.at !== inputTime) showTime(view.at);
  renderStepButton("time-earlier", -1, view, answer);
  renderStepButton("time-later", 1, view, answer);
  getElement("time-live").toggleAttribute("disabled", isLiveView(view));
  const periodButton = getElement("time-period");
  periodButton.hidden = !hasCalendarWindow(summary?.definition) || view.period !== "";
  setText(periodButton, `${view.at === "" ? "Last" : "Whole"} ${summary?.definition.window}`);
  setText(getElement("definition"), summary ? describeRanking(summary, view) : "");
}

/**
 * @param {string} id
 * @param {-1 | 1} direction
 * @param {View} view
 * @param {Answer | null} answer
 */
function renderStepButton(id, direction, view, answer) {
  const button = getElement(id);
  const isPeriod = view.period !== "";
  button.title = button.ariaLabel = `One ${isPeriod ? "period" : "minute"} ${direction < 0 ? "earlier" : "later"}`;
  button.toggleAttribute("disabled", isPeriod ? answer === null : direction > 0 && isLiveView(view));
  button.onclick = () => {
    if (isPeriod) {
      const timeMs = direction < 0 ? Date.parse(answer?.period_start ?? "") - 1 : Date.parse(answer?.period_end ?? "");
      openView({ at: "", period: createTimeChange(timeMs).at });
    } else {
      const minute = (Date.parse(getView().at) || Date.now()) / MINUTE_MS;
      openView(createTimeChange((direction < 0 ? Math.ceil(minute) - 1 : Math.floor(minute) + 1) * MINUTE_MS));
    }
  };
}

/**
 * @param {RankingSummary} summary
 * @param {View} view
 */
function describeRanking({ definition, created_at: createdAt, backfill, skipped, too_old: tooOld }, view) {
  return [
    `${formatDefinition(definition)}.`,
    createdAt ? ` Counted since ${formatTime(backfill?.counted_from ?? createdAt)}.` : "",
    backfill?.running_sites ? ` The backfill is at ${Math.floor(100 * backfill.progress)}%.` : "",
    hasCalendarWindow(definition) && isLiveView(view)
      ? ` This ${definition.window} is still open, so its answer is not final.`
      : "",
    skipped > 0 ? ` ${formatCount(skipped)} records lacked a valid field.` : "",
    tooOld > 0 ? ` ${formatCount(tooOld)} records arrived too late for the window.` : "",
  ].join("");
}

/** @param {number} timeMs NaN or a future time selects the live answer */
function createTimeChange(timeMs) {
  return { at: timeMs < Date.now() ? new Date(timeMs).toISOString() : "", period: "" };
}

/** @param {string} at */
function showTime(at) {
  [inputTime, hasTimeEntry] = [at, false];
  timeInput.value = at === "" ? "" : formatLocalTime(new Date(at));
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
