/** @file A response that belongs to one subject, and is requested until it arrives. */

import { ApiError, getFailureCause } from "./connection.js";

const RETRY_DELAY_MS = 1000;

/**
 * @template T
 * @typedef {object} Query
 * @property {unknown[]} subject a change discards the value, and any response that is still to arrive
 * @property {unknown} [revision] a change loads the value again, and keeps the old one meanwhile
 * @property {() => Promise<T>} loadValue
 * @property {(value: T) => boolean} [isProvisional] whether the value is to be loaded again after a delay
 * @property {number} [delayMs] that delay, if it is longer than a second
 */

/** @template T */
export class Resource {
  /** @type {T | null} null before the first response, and after a failure */
  value = null;
  /** The cause of the last request's failure, or "". */
  failure = "";
  #selection = { subject: "", revision: "" };
  #handleChange;

  /** @param {() => void} handleChange */
  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  /** @param {Query<T> | null} query null ends all requests */
  selectQuery(query) {
    const selection = { subject: JSON.stringify(query?.subject ?? null), revision: String(query?.revision) };
    if (selection.subject !== this.#selection.subject) [this.value, this.failure] = [null, ""];
    else if (selection.revision === this.#selection.revision) return;
    this.#selection = selection;
    if (query !== null) this.#loadValue(query);
  }

  /** @param {Query<T>} query */
  async #loadValue({ loadValue, isProvisional, delayMs = 0 }) {
    const selection = this.#selection;
    while (selection === this.#selection) {
      const { value, error } = await loadValue().then(
        (value) => ({ value, error: null }),
        (error) => ({ value: null, error }),
      );
      if (selection !== this.#selection) return;
      [this.value, this.failure] = [value, value === null ? getFailureCause(error) || "no response" : ""];
      this.#handleChange();
      if (value === null ? error instanceof ApiError && error.status === 400 : !isProvisional?.(value)) return;
      await new Promise((resolve) => setTimeout(resolve, Math.max(RETRY_DELAY_MS, value === null ? 0 : delayMs)));
    }
  }
}
