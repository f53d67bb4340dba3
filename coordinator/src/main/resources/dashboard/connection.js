/** @file Reads from the coordinators, with failover. It uses fetch, because EventSource cannot send a token. */

/** @import {TokenCause} from "./token.js" */
/** @import {Answer, CoordinatorStatus, Replica} from "./types.js" */

/** A healthy stream has a comment every second. */
const SILENCE_TIMEOUT_MS = 3000;
const COMMAND_TIMEOUT_MS = 10_000;
const RECONNECT_DELAY_MS = 250;
const TOKEN_STORAGE_KEY = "edgetopk.token";

/** An HTTP response whose status is not 2xx. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {{code?: string, message?: string}} body
   */
  constructor(status, { code = "", message = `HTTP ${status}` }) {
    super(message);
    this.status = status;
    this.code = code;
  }
}

/**
 * @typedef {object} StreamListener
 * @property {(answer: Answer) => void} handleAnswer throws to move to another replica
 * @property {(error: unknown) => void} handleFailure
 */

export class Connection {
  /** @type {Map<string, string>} base URLs by replica ID, kept while a replica is down. Empty behind a proxy. */
  replicaUrls = new Map();
  #ownUrl = new URL(".", location.href).href;
  #currentUrl = this.#ownUrl;
  #token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  #requestToken;

  /** @param {(cause: TokenCause) => Promise<string>} requestToken */
  constructor(requestToken) {
    this.#requestToken = requestToken;
  }

  /**
   * Streams answers until signal aborts. It also selects the replica and obtains the token for all other requests.
   * @param {string} path
   * @param {StreamListener} listener
   * @param {AbortSignal} signal
   */
  async streamAnswers(path, listener, signal) {
    while (!signal.aborted) {
      try {
        await this.#readStream(path, listener, signal);
      } catch (error) {
        if (signal.aborted) return;
        const status = error instanceof ApiError ? error.status : 0;
        if (status === 401 || (status === 403 && !(await this.#canListRankings()))) {
          await this.#askForToken(this.#token === null ? "missing" : "refused");
          continue;
        }
        listener.handleFailure(error);
      }
      const urls = [...new Set([this.#ownUrl, ...this.replicaUrls.values()])];
      this.#currentUrl = urls[(urls.indexOf(this.#currentUrl) + 1) % urls.length];
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS * (1 + Math.random())));
    }
  }

  /**
   * Also learns the URLs of the other replicas, if the page was opened at one of them.
   * @returns {Promise<CoordinatorStatus>}
   */
  async fetchStatus() {
    /** @type {CoordinatorStatus} */
    const status = await this.fetchJson("v1/status");
    const urls = new Map();
    for (const replica of status.replicas) {
      const url = createReplicaUrl(replica) ?? this.replicaUrls.get(replica.id);
      if (url !== undefined) urls.set(replica.id, url);
    }
    const isDirect = [...urls.values()].some((url) => normalizeUrl(url) === normalizeUrl(this.#ownUrl));
    if (isDirect || this.replicaUrls.size > 0) this.replicaUrls = urls;
    return status;
  }

  /**
   * @param {string} path
   * @param {Record<string, string>} [parameters]
   */
  async fetchJson(path, parameters) {
    const query = parameters ? `?${new URLSearchParams(parameters)}` : "";
    return parseJson(await (await this.#request(path + query, AbortSignal.timeout(SILENCE_TIMEOUT_MS))).text());
  }

  /**
   * Sends a write to the page's own replica, because no other accepts one from this origin.
   * @param {"POST" | "DELETE"} method
   * @param {string} path
   * @param {string} [body] JSON
   */
  async sendCommand(method, path, body) {
    const response = await this.#request(path, AbortSignal.timeout(COMMAND_TIMEOUT_MS), { method, body }, this.#ownUrl);
    return parseJson(await response.text());
  }

  /** Asks for a token that may run queries. */
  replaceToken() {
    return this.#askForToken("query");
  }

  /** A token that is limited to other rankings is valid, and the page then offers those. */
  #canListRankings() {
    return this.fetchJson("v1/rankings").then(
      () => true,
      () => false,
    );
  }

  /** @param {TokenCause} cause */
  async #askForToken(cause) {
    this.#token = await this.#requestToken(cause);
    sessionStorage.setItem(TOKEN_STORAGE_KEY, this.#token);
  }

  /**
   * Sends no Last-Event-ID: the first event then proves that the replica is current.
   * @param {string} path
   * @param {StreamListener} listener
   * @param {AbortSignal} signal
   */
  async #readStream(path, listener, signal) {
    const controller = new AbortController();
    let timer = setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
    try {
      const response = await this.#request(path, AbortSignal.any([controller.signal, signal]));
      const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
      let partialLine = "";
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        clearTimeout(timer);
        timer = setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
        const lines = chunk.value.split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop() ?? "";
        for (const line of lines.filter((text) => text.startsWith("data:"))) {
          listener.handleAnswer(parseJson(line.slice("data:".length)));
        }
      }
      throw new Error("the stream ended");
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }

  /**
   * @param {string} path
   * @param {AbortSignal} signal
   * @param {RequestInit} [options]
   */
  async #request(path, signal, options, baseUrl = this.#currentUrl) {
    /** @type {Record<string, string>} */
    const headers = this.#token === null ? {} : { Authorization: `Bearer ${this.#token}` };
    const response = await fetch(baseUrl + path, { ...options, headers, signal, cache: "no-store" });
    if (!response.ok) {
      throw new ApiError(response.status, await response.json().catch(() => ({})));
    }
    return response;
  }
}

/**
 * Returns the server's explanation of a failed request, or "" if there was no response.
 * @param {unknown} error
 */
export function getFailureCause(error) {
  return error instanceof ApiError ? error.message : "";
}

/**
 * Counts and totals can pass 2^53, so they become BigInts from their source text.
 * @param {string} text
 */
function parseJson(text) {
  return JSON.parse(text, (name, value, /** @type {{source?: string}} */ { source } = {}) =>
    (name.startsWith("count_") || name === "total") && typeof value === "number" ? BigInt(source ?? value) : value,
  );
}

/** @param {Replica} replica */
function createReplicaUrl({ address, http_port: port }) {
  return port ? new URL(`${location.protocol}//${address.replace(/\d+$/, String(port))}/`).href : undefined;
}

/** @param {string} url */
function normalizeUrl(url) {
  return url.replace("//localhost", "//127.0.0.1");
}
