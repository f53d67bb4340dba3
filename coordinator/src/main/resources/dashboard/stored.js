/** @file A stored answer, which is fetched again whenever another one is selected. */

/** @import {Connection} from "./connection.js" */

import { getFailureCause } from "./connection.js";
import { RankingTrend } from "./trend.js";

export class StoredAnswer {
  /** Holds the last answer fetched from this ranking, and none after a failure. */
  trend = new RankingTrend();
  failure = "";
  #selection = { path: "", at: "" };
  #connection;
  #handleChange;

  /**
   * @param {Connection} connection
   * @param {() => void} handleChange
   */
  constructor(connection, handleChange) {
    this.#connection = connection;
    this.#handleChange = handleChange;
  }

  /**
   * @param {string} path of the ranking
   * @param {string} at an RFC 3339 time, or "" for no answer
   */
  async select(path, at) {
    if (path === this.#selection.path && at === this.#selection.at) return;
    if (path !== this.#selection.path || at === "") [this.trend, this.failure] = [new RankingTrend(), ""];
    const selection = (this.#selection = { path, at });
    if (at === "") return;
    const trend = new RankingTrend();
    const failure = await this.#connection.fetchJson(`${path}/history`, { at }).then(
      (answer) => (trend.addAnswer(answer), ""),
      (error) => getFailureCause(error) || "No response",
    );
    if (selection !== this.#selection) return;
    [this.trend, this.failure] = [trend, failure];
    this.#handleChange();
  }
}
