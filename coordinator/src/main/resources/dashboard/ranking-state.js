/**
 * @file All that the page has received about one ranking. A ranking is identified by its name and creation time, so
 * one that is deleted and created again gets a new RankingState. The views keep no data of their own.
 */

/** @import {Connection} from "./connection.js" */
/** @import {Query} from "./resource.js" */
/** @import {Answer, HistoryPoint, KeyTotal, RankingSummary} from "./types.js" */
/** @import {View} from "./view.js" */

import { ChangeLog } from "./change-log.js";
import { ApiError } from "./connection.js";
import { MAX_FRESH_AGE_MS } from "./coverage.js";
import { Resource } from "./resource.js";
import { isLiveView } from "./view.js";

const MINUTE_MS = 60_000;
const KEY_COUNT_INTERVAL_MS = 10_000;
/** The list of all sites is read at this many sites a second, so that its cost does not grow with their number. */
const LISTED_SITES_PER_SECOND = 400;

export class RankingState {
  /** @type {Resource<Answer>} the answer of the view's time or period */
  stored;
  /** @type {Resource<{answer: Answer, isOldest: boolean}>} the answer that movement is measured from */
  baseline;
  /** @type {Resource<Answer>} has the latest report of every site, while the current view lists only some */
  prefix;
  /** @type {Resource<KeyTotal & {receivedAtMs: number}>} */
  keyCount;
  /** @type {Resource<{points: HistoryPoint[]}>} */
  keyHistory;
  #connection;
  #path;
  /** When the opened key was last due to be counted, and the ranking's total then. */
  #countedState = { timeMs: -Infinity, total: "" };

  /**
   * @param {Connection} connection
   * @param {string} name
   * @param {string} path
   * @param {Answer} current
   * @param {() => void} handleChange
   */
  constructor(connection, name, path, current, handleChange) {
    this.#connection = connection;
    this.#path = path;
    this.name = name;
    this.createdAt = current.created_at;
    this.current = current;
    this.changeLog = new ChangeLog(name, this.createdAt);
    this.stored = new Resource(handleChange);
    this.baseline = new Resource(handleChange);
    this.prefix = new Resource(handleChange);
    this.keyCount = new Resource(handleChange);
    this.keyHistory = new Resource(handleChange);
  }

  /**
   * @param {Answer} answer
   * @throws {Error} if its version is older than the current one
   */
  addAnswer(answer) {
    const { version } = this.current;
    if (answer.version < version) throw new Error(`version=${answer.version} is older than ${version}`);
    this.current = answer;
    this.changeLog.addAnswer(answer);
  }

  /**
   * Returns the answer that view shows.
   * @param {View} view
   */
  findAnswer(view) {
    return isLiveView(view) ? this.current : this.stored.value;
  }

  /** @param {RankingSummary[]} summaries */
  findSummary(summaries) {
    return summaries.find((summary) => summary.name === this.name && summary.created_at === this.createdAt);
  }

  /**
   * Requests what view needs, and discards the rest.
   * @param {View} view
   */
  selectView(view) {
    const { at, period, key } = view;
    this.stored.selectQuery(
      isLiveView(view)
        ? null
        : {
            subject: [at, period],
            loadValue: () => (period === "" ? this.#fetchStoredAnswer(at, "all") : this.#fetchJson("history", { period })),
            isProvisional: (answer) => answer.final === false,
          },
    );
    this.prefix.selectQuery(isLiveView(view) && !document.hidden ? this.#createPrefixQuery() : null);
    this.keyCount.selectQuery(key === "" ? null : this.#createKeyCountQuery(key));
    const answer = this.findAnswer(view);
    this.baseline.selectQuery(answer && this.#createBaselineQuery(view, answer));
    this.keyHistory.selectQuery(key === "" ? null : this.#createKeyHistoryQuery(view, answer));
  }

  /** @param {string} key */
  async hasEvents(key) {
    return (await this.#fetchJson("count", { key })).count_min > 0n;
  }

  /** Makes the next selectView load the opened key's data again. */
  discardKeyData() {
    this.keyCount.selectQuery(null);
    this.keyHistory.selectQuery(null);
  }

  close() {
    this.discardKeyData();
    [this.stored, this.baseline, this.prefix].forEach((resource) => resource.selectQuery(null));
  }

  /** @returns {Query<Answer>} */
  #createPrefixQuery() {
    const delaySeconds = Math.floor((this.current.site_count ?? 0) / LISTED_SITES_PER_SECOND);
    return {
      subject: [],
      revision: delaySeconds,
      loadValue: () => this.#fetchJson("prefix", { limit: "1" }),
      isProvisional: () => true,
      delayMs: 1000 * delaySeconds,
    };
  }

  /**
   * If the history is shorter than the movement period, the baseline is its oldest answer.
   * @param {View} view
   * @param {Answer} answer
   * @returns {Query<{answer: Answer, isOldest: boolean}> | null}
   */
  #createBaselineQuery({ at, period, movement }, answer) {
    if (answer.ranking.length === 0) return null;
    const endMs = Date.parse(at || answer.as_of);
    const from = new Date((Math.floor(endMs / MINUTE_MS) - Number(movement)) * MINUTE_MS).toISOString();
    const loadValue = async () => {
      try {
        return { answer: await this.#fetchStoredAnswer(from, "summary"), isOldest: false };
      } catch (error) {
        if (!(error instanceof ApiError && error.code === "no_history")) throw error;
        // A key's history has a point for each stored answer, whether or not the key is ranked in it.
        const range = { from, to: new Date(endMs).toISOString() };
        const { points } = await this.#fetchJson("history", { key: answer.ranking[0].key, ...range });
        if (points.length === 0) throw error;
        return { answer: await this.#fetchStoredAnswer(points[0].time, "summary"), isOldest: true };
      }
    };
    return { subject: [at, period, movement], revision: from, loadValue };
  }

  /**
   * A count asks every site. So it is repeated when the key enters or leaves the ranking, and otherwise at intervals,
   * only while the total changes and the tab is visible.
   * @param {string} key
   * @returns {Query<KeyTotal & {receivedAtMs: number}>}
   */
  #createKeyCountQuery(key) {
    const state = { timeMs: performance.now(), total: String(this.current.total ?? this.current.version) };
    const isDue = state.timeMs - this.#countedState.timeMs >= KEY_COUNT_INTERVAL_MS;
    if (isDue && state.total !== this.#countedState.total && !document.hidden) this.#countedState = state;
    return {
      subject: [key],
      revision: [this.#countedState.timeMs, this.current.ranking.some((entry) => entry.key === key)],
      loadValue: async () => ({ ...(await this.#fetchJson("count", { key })), receivedAtMs: Date.now() }),
    };
  }

  /**
   * A live history is loaded again each minute, and when the key enters or leaves the ranking.
   * @param {View} view
   * @param {Answer | null} answer
   * @returns {Query<{points: HistoryPoint[]}>}
   */
  #createKeyHistoryQuery({ at, period, key, range }, answer) {
    const to = period === "" ? at : (answer?.period_end ?? "");
    const endMs = Date.parse(to || this.current.as_of);
    const from = new Date(endMs - 60 * MINUTE_MS * Number(range)).toISOString();
    return {
      subject: [key, range, to],
      revision: [Math.floor(endMs / MINUTE_MS), answer?.ranking.some((entry) => entry.key === key)],
      loadValue: () => this.#fetchJson("history", to === "" ? { key, from } : { key, from, to }),
    };
  }

  /**
   * The answer that is stored for a minute was proved just before that minute began.
   * @param {string} at
   * @param {"all" | "summary"} sites
   * @returns {Promise<Answer>}
   */
  async #fetchStoredAnswer(at, sites) {
    const answer = await this.#fetchJson("history", { at, sites });
    const minuteMs = Math.floor(Date.parse(at) / MINUTE_MS) * MINUTE_MS;
    const ageMs = minuteMs - Date.parse(answer.as_of);
    return ageMs > 0 && ageMs <= MAX_FRESH_AGE_MS ? { ...answer, storedAtMs: minuteMs } : answer;
  }

  /**
   * @param {string} resource
   * @param {Record<string, string>} parameters
   */
  #fetchJson(resource, parameters) {
    return this.#connection.fetchJson(`${this.#path}/${resource}`, parameters);
  }
}
