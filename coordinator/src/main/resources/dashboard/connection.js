/** @file Reads from the coordinators, with failover. It uses fetch, because EventSource cannot send a token. */

/** @import {Answer, CoordinatorStatus} from "./types.js" */

/** A healthy stream has a comment every second. */
const SILENCE_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 250;
const TOKEN_STORAGE_KEY = "edgetopk.token";

/** An HTTP response whose status is not 2xx. */
class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @typedef {object} StreamListener
 * @property {(answer: Answer) => void} handleAnswer is called with increasing versions
 * @property {(cause: string | null) => void} handleConnection takes null once a replica has proved that it is current
 * @property {(wasRefused: boolean) => Promise<string>} requestToken
 */

export class Connection {
  /** The page's own server comes first, and stays the only one behind a proxy or a tunnel. */
  #ownUrl = new URL(".", location.href).href;
  /** @type {Map<string, string>} base URLs by replica ID, kept while a replica is down */
  #replicaUrls = new Map();
  #currentUrl = this.#ownUrl;
  #token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  #version = -1;
  #reachableVersion = -1;

  /**
   * Streams answers for the life of the page.
   * @param {StreamListener} listener
   */
  async streamAnswers(listener) {
    for (;;) {
      try {
        await this.#readStream(listener);
      } catch (error) {
        if (error instanceof ApiError && [401, 403].includes(error.status)) {
          this.#token = await listener.requestToken(this.#token !== null);
          sessionStorage.setItem(TOKEN_STORAGE_KEY, this.#token);
          continue;
        }
        listener.handleConnection(error instanceof ApiError ? error.message : "");
      }
      const urls = [...new Set([this.#ownUrl, ...this.#replicaUrls.values()])];
      this.#currentUrl = urls[(urls.indexOf(this.#currentUrl) + 1) % urls.length];
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS * (1 + Math.random())));
    }
  }

  /**
   * Also learns the URLs of the other replicas.
   * @returns {Promise<CoordinatorStatus>}
   */
  async fetchStatus() {
    /** @type {CoordinatorStatus} */
    const status = await this.#fetchJson("v1/status");
    const urls = new Map();
    for (const { id, address, http_port: port } of status.replicas) {
      const url = port ? `${location.protocol}//${address.replace(/\d+$/, String(port))}/` : this.#replicaUrls.get(id);
      if (url !== undefined) urls.set(id, url);
    }
    this.#replicaUrls = urls;
    return status;
  }

  /** @returns {Promise<Answer | null>} null unless the version is newer than the last one */
  async fetchReachableAnswer() {
    /** @type {Answer} */
    const answer = await this.#fetchJson("v1/topk/reachable");
    if (answer.version <= this.#reachableVersion) return null;
    this.#reachableVersion = answer.version;
    return answer;
  }

  /**
   * Sends no Last-Event-ID: the first event then proves that the replica is current.
   * @param {StreamListener} listener
   */
  async #readStream(listener) {
    const controller = new AbortController();
    let timer = setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
    try {
      const response = await this.#request("v1/topk/stream", controller.signal);
      const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
      let partialLine = "";
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        clearTimeout(timer);
        timer = setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
        const lines = chunk.value.split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop() ?? "";
        for (const line of lines.filter((text) => text.startsWith("data:"))) {
          this.#acceptAnswer(JSON.parse(line.slice("data:".length)), listener);
        }
      }
      throw new Error("the stream ended");
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }

  /**
   * @param {Answer} answer
   * @param {StreamListener} listener
   */
  #acceptAnswer(answer, listener) {
    if (answer.version < this.#version) throw new Error(`version=${answer.version} is older than ${this.#version}`);
    listener.handleConnection(null);
    if (answer.version > this.#version) {
      this.#version = answer.version;
      listener.handleAnswer(answer);
    }
  }

  /** @param {string} path */
  async #fetchJson(path) {
    return (await this.#request(path, AbortSignal.timeout(SILENCE_TIMEOUT_MS))).json();
  }

  /**
   * @param {string} path
   * @param {AbortSignal} signal
   */
  async #request(path, signal) {
    /** @type {Record<string, string>} */
    const headers = this.#token === null ? {} : { Authorization: `Bearer ${this.#token}` };
    const response = await fetch(this.#currentUrl + path, { headers, signal, cache: "no-store" });
    if (!response.ok) {
      const body = await response.json().catch(() => ({}));
      throw new ApiError(response.status, body.message ?? `HTTP ${response.status}`);
    }
    return response;
  }
}
