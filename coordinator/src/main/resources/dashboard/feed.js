/** @file The live answers of one ranking: the complete one and, while that is not live, the partial ones. */

/** @import {Connection} from "./connection.js" */

import { ApiError, getFailureCause } from "./connection.js";
import { RankingTrend } from "./trend.js";

/** A failover that ends within the freshness promise shows no banner. */
const DISCONNECTION_DELAY_MS = 2000;

export class RankingFeed {
  complete = new RankingTrend();
  prefix = new RankingTrend();
  reachable = new RankingTrend();
  /** Whether the cluster has no ranking of this name. */
  isUnknown = false;
  /** @type {{sinceMs: number, cause: string} | null} */
  #disconnection = null;
  #controller = new AbortController();
  #connection;

  /**
   * @param {Connection} connection
   * @param {string} name
   * @param {() => void} handleChange
   */
  constructor(connection, name, handleChange) {
    this.#connection = connection;
    this.name = name;
    this.path = `v1/rankings/${encodeURIComponent(name)}`;
    connection.streamAnswers(
      `${this.path}/stream`,
      {
        handleAnswer: (answer) => {
          this.complete.addAnswer(answer);
          this.#disconnection = null;
          this.isUnknown = false;
          handleChange();
        },
        handleFailure: (error) => {
          this.isUnknown = error instanceof ApiError && error.status === 404;
          this.#disconnection = {
            sinceMs: this.#disconnection?.sinceMs ?? Date.now(),
            cause: getFailureCause(error) || (this.#disconnection?.cause ?? ""),
          };
          handleChange();
        },
      },
      this.#controller.signal,
    );
  }

  /** Returns null while connected, otherwise the server's explanation or "". */
  getDisconnectionCause() {
    const isLasting = this.#disconnection && Date.now() - this.#disconnection.sinceMs >= DISCONNECTION_DELAY_MS;
    return isLasting ? (this.#disconnection?.cause ?? "") : null;
  }

  async pollPartialAnswers() {
    const status = this.complete.answer?.status ?? "live";
    if (status === "live") {
      [this.prefix, this.reachable] = [new RankingTrend(), new RankingTrend()];
      return;
    }
    await Promise.all(
      /** @type {const} */ (["prefix", "reachable"]).map(async (part) =>
        this[part].addAnswer(await this.#connection.fetchJson(`${this.path}/${part}`)),
      ),
    );
  }

  close() {
    this.#controller.abort();
  }
}
