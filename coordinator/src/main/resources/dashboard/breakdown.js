/** @file The section of a key's dialog that ranks its retained records by another field. Each row filters the next query. */

/** @import {Connection} from "./connection.js" */
/** @import {Answer, Definition, QueryAnswer, Retention} from "./types.js" */
/** @import {View} from "./view.js" */

import { ApiError, getFailureCause } from "./connection.js";
import { getElement, setText, updateCell, updateChildren, updateRows } from "./dom.js";
import { escapeKey, formatCount, formatShare, formatSiteList, formatTime } from "./format.js";
import { Resource } from "./resource.js";
import { createViewUrl, getFilters, getView, openView } from "./view.js";

const ROW_COUNT = 20;
const POLL_INTERVAL_MS = 200;
const RETRY_INTERVAL_MS = 1000;

/** The log formats' fields with an address, whose networks can be ranked too. */
const ADDRESS_FIELDS = ["client"];

const conditionInput = /** @type {HTMLInputElement} */ (getElement("breakdown-condition"));
const fieldSelect = /** @type {HTMLSelectElement} */ (getElement("breakdown-field"));
const rangeSelect = /** @type {HTMLSelectElement} */ (getElement("breakdown-range"));
const progressBar = /** @type {HTMLProgressElement} */ (getElement("breakdown-progress"));

export class Breakdown {
  /** @type {Resource<Retention | ApiError>} the error says that nothing is retained, or that the token may not query */
  #retention;
  /** The body of the selected query, or "". */
  #body = "";
  #controller = new AbortController();
  /** @type {QueryAnswer | null} */
  #answer = null;
  #failure = "";
  /** The time of the ranking that the page shows, at which a new interval ends. */
  #rankingTimeMs = NaN;
  #connection;
  #requestRender;

  /**
   * @param {Connection} connection
   * @param {() => void} requestRender
   */
  constructor(connection, requestRender) {
    this.#connection = connection;
    this.#requestRender = requestRender;
    this.#retention = new Resource(requestRender);
    fieldSelect.onchange = () => openView({ by: fieldSelect.value, ...(getView().to === "" && this.#createInterval()) });
    rangeSelect.onchange = getElement("breakdown-latest").onclick = () => openView(this.#createInterval());
    getElement("breakdown-form").onsubmit = (event) => {
      event.preventDefault();
      openView({ filters: JSON.stringify([...getFilters(getView()), ["", conditionInput.value]]) });
      conditionInput.value = "";
    };
    getElement("breakdown-token").onclick = async () => {
      await connection.replaceToken();
      this.#retention.selectQuery(null);
      requestRender();
    };
  }

  /**
   * @param {Answer | null} answer of the ranking
   * @param {Definition | undefined} definition
   * @param {View} view
   */
  render(answer, definition, view) {
    this.#rankingTimeMs = Date.parse(answer?.as_of ?? "");
    this.#retention.selectQuery(view.key === "" ? null : { subject: [view.key], loadValue: () => this.#loadRetention() });
    const retention = this.#retention.value;
    const fields = retention === null || retention instanceof ApiError ? [] : retention.fields;
    const isSelected = definition !== undefined && fields.length > 0 && view.by !== "" && view.to !== "";
    this.#selectQuery(isSelected ? JSON.stringify(createQuery(definition, view)) : "");
    getElement("breakdown-controls").hidden = fields.length === 0 || answer === null;
    getElement("breakdown-token").hidden = !(retention instanceof ApiError && retention.status === 403);
    getElement("breakdown-latest").hidden = getElement("breakdown-form").hidden = !isSelected;
    const filters = getFilters(view);
    const usedFields = [...(definition?.key ?? []), ...filters.map(([field]) => field)];
    const otherFields = fields.filter((field) => !usedFields.includes(field));
    const networks = otherFields.filter((field) => ADDRESS_FIELDS.includes(field)).map((field) => `${field}/24`);
    const choices = [...otherFields, ...networks.filter((field) => !usedFields.includes(field))];
    renderControls(choices, isSelected ? filters : [], view);
    const isRunning = isSelected && this.#failure === "" && !this.#answer?.complete;
    progressBar.hidden = !isRunning;
    progressBar.value = this.#answer?.progress ?? 0;
    setText(getElement("breakdown-summary"), this.#describeState(isSelected, definition?.weight ?? "events"));
    const warnings = this.#answer?.complete ? listWarnings(this.#answer) : [];
    setText(getElement("breakdown-warning"), warnings.join(" "));
    renderRows(this.#answer, otherFields.find((field) => field !== view.by) ?? "", view);
  }

  /**
   * @param {boolean} isSelected
   * @param {string} unit
   */
  #describeState(isSelected, unit) {
    const { value: retention, failure } = this.#retention;
    if (retention === null) return failure === "" ? "Loading…" : `Not available: ${failure}.`;
    if (retention instanceof ApiError) return `Not available: ${retention.message}.`;
    if (!isSelected) return `The sites retain their records for ${retention.retention}. Choose a field.`;
    if (this.#failure !== "") return `Not available: ${this.#failure}.`;
    if (!this.#answer?.complete) {
      return this.#answer?.progress === 1 ? "Proving the order…" : "The sites are scanning their records…";
    }
    const { total, query } = this.#answer;
    const amount = total === undefined ? "Too many" : formatCount(total);
    return `${amount} ${unit} with this field from ${formatTime(query.from)} to ${formatTime(query.to)}.`;
  }

  #createInterval() {
    const toMs = this.#rankingTimeMs + 1;
    return { from: new Date(toMs - 60_000 * Number(rangeSelect.value)).toISOString(), to: new Date(toMs).toISOString() };
  }

  async #loadRetention() {
    try {
      return await this.#connection.fetchJson("v1/admin/records");
    } catch (error) {
      if (error instanceof ApiError && [403, 404].includes(error.status)) return error;
      throw error;
    }
  }

  /** @param {string} body "" ends the running query */
  #selectQuery(body) {
    if (body === this.#body) return;
    this.#controller.abort();
    [this.#body, this.#answer, this.#failure, this.#controller] = [body, null, "", new AbortController()];
    if (body !== "") this.#runQuery(body, this.#controller.signal);
  }

  /**
   * Repeats each request until it succeeds or is refused, and cancels the query if signal aborts first.
   * @param {string} body
   * @param {AbortSignal} signal
   */
  async #runQuery(body, signal) {
    let path = "";
    while (!signal.aborted) {
      try {
        path ||= `v1/queries/${(await this.#connection.sendCommand("POST", "v1/queries", body)).id}`;
        /** @type {QueryAnswer} */
        const answer = await this.#connection.fetchJson(path);
        if (signal.aborted) break;
        [this.#answer, this.#failure] = [answer, ""];
        if (answer.complete) return;
      } catch (error) {
        if (signal.aborted) break;
        this.#failure = getFailureCause(error) || "no response";
        if (error instanceof ApiError && error.status < 500 && error.status !== 429) return;
      } finally {
        this.#requestRender();
      }
      await new Promise((resolve) => setTimeout(resolve, this.#failure === "" ? POLL_INTERVAL_MS : RETRY_INTERVAL_MS));
    }
    if (path !== "") await this.#connection.sendCommand("DELETE", path).catch((error) => console.debug(error));
  }
}

/**
 * @param {Definition} definition
 * @param {View} view
 */
function createQuery({ key, separator, where: ownConditions = [], weight, sites }, view) {
  const filters = getFilters(view).map(([field, value]) => ({ key: [field], value }));
  const where = [...ownConditions, ...filters.filter(({ key: [field] }) => field === "").map(({ value }) => value)];
  const match = [{ key, separator, value: view.key }, ...filters.filter(({ key: [field] }) => field !== "")];
  return { key: [view.by], where, weight, sites, match, from: view.from, to: view.to, k: ROW_COUNT };
}

/**
 * @param {string[]} fields those that can be chosen
 * @param {[string, string][]} filters
 * @param {View} view
 */
function renderControls(fields, filters, view) {
  updateChildren(fieldSelect, "option", ["", ...fields], (option, field) => {
    option.setAttribute("value", field);
    setText(option, field || "Field…");
  });
  if (fieldSelect.value !== view.by) fieldSelect.value = view.by;
  const minutes = String((Date.parse(view.to) - Date.parse(view.from)) / 60_000);
  if ([...rangeSelect.options].some((option) => option.value === minutes)) rangeSelect.value = minutes;
  updateChildren(getElement("breakdown-filters"), "li", filters, (item, filter) => {
    const others = filters.filter((other) => other !== filter);
    updateCell(item, {
      text: `${filter[0] && `${filter[0]} = `}${escapeKey(filter[1])} ×`,
      href: createViewUrl({ filters: others.length === 0 ? "" : JSON.stringify(others), by: view.by || filter[0] }),
      title: "Remove this filter",
    });
  });
}

/**
 * @param {QueryAnswer | null} answer
 * @param {string} nextField what a row's link ranks, or "" if every other field is a filter already
 * @param {View} view
 */
function renderRows(answer, nextField, view) {
  const ranking = answer?.ranking ?? [];
  getElement("breakdown").hidden = ranking.length === 0;
  setText(getElement("breakdown-heading"), view.by);
  updateRows(
    getElement("breakdown-rows"),
    ranking,
    ({ key, count_min: count }) => [
      {
        text: escapeKey(key),
        className: "bar",
        ...(nextField !== "" && {
          href: createViewUrl({ filters: JSON.stringify([...getFilters(view), [view.by, key]]), by: nextField }),
          title: `Break these records down by ${nextField}`,
        }),
      },
      { text: formatCount(count), className: "number" },
      { text: formatShare(count, answer?.total), className: "number" },
    ],
    (entry) => Number(entry.count_min) / Math.max(1, Number(answer?.total ?? 0n)),
  );
}

/** @param {QueryAnswer} answer */
function listWarnings({ blocked_reason: reason, ranking, excluded_sites: excludedIds, sites }) {
  /**
   * @param {(site: QueryAnswer["sites"][number]) => unknown} isAffected
   * @param {(siteList: string) => string} describe
   */
  const describeSites = (isAffected, describe) => {
    const ids = sites.filter(isAffected).map((site) => site.id);
    return ids.length === 0 ? "" : describe(formatSiteList(ids));
  };
  return [
    reason === undefined ? "" : `Only ${ranking.length} ranks could be proved (${reason}).`,
    excludedIds.length === 0 ? "" : `This lacks ${formatSiteList(excludedIds)}, without a reply.`,
    describeSites(
      (site) => site.gaps.length > 0 || site.forked || site.lost_before,
      (ids) => `Some records of ${ids} are not retained.`,
    ),
    describeSites(
      (site) => site.lagging_senders > 0 || site.clock_offset_ms,
      (ids) => `A shipper lags, or the clock differs, at ${ids}.`,
    ),
  ].filter((text) => text !== "");
}
