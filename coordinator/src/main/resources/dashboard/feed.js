/** @file The stream of the current view of whichever ranking has a given name. */

/** @import {Connection} from "./connection.js" */
/** @import {Answer} from "./types.js" */

import { ApiError, getFailureCause } from "./connection.js";
import { RankingState } from "./ranking-state.js";

/** A failover that ends within the freshness promise shows no banner. */
const DISCONNECTION_DELAY_MS = 2000;

export class RankingFeed {
  /** @type {RankingState | null} null before the first answer, and while no ranking has this name */
  ranking = null;
  /** Whether the cluster has no ranking of this name. */
  isUnknown = false;
  /** Whether an earlier ranking of this name was shown. */
  wasReplaced = false;
  /** @type {{sinceMs: number, cause: string} | null} */
  #disconnection = null;
  #controller = new AbortController();

  /**
   * @param {Connection} connection
   * @param {string} name
   * @param {() => void} handleChange
   */
  constructor(connection, name, handleChange) {
    this.name = name;
    const path = `v1/rankings/${encodeURIComponent(name)}`;
    connection.streamAnswers(
      `${path}/current/stream?rates=true&sites=summary`,
      {
        handleAnswer: (/** @type {Answer} */ answer) => {
          if (this.ranking?.createdAt !== answer.created_at) this.#discardRanking();
          this.ranking ??= new RankingState(connection, name, path, answer, handleChange);
          this.ranking.addAnswer(answer);
          this.#disconnection = null;
          this.isUnknown = false;
          handleChange();
        },
        handleFailure: (error) => {
          if (error instanceof ApiError) this.isUnknown = error.code === "unknown_ranking" || error.status === 403;
          if (this.isUnknown) this.#discardRanking();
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

  close() {
    this.#controller.abort();
    this.#discardRanking();
  }

  #discardRanking() {
    this.wasReplaced ||= this.ranking !== null;
    this.ranking?.close();
    this.ranking = null;
  }
}
