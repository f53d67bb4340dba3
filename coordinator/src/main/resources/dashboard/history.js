/** @file Rates, movement, entries and exits, from the answers that this page has seen. */

/** @import {Answer, Entry} from "./types.js" */

const RATE_WINDOW_MS = 10_000;
const MOVEMENT_WINDOW_MS = 60_000;
const MIN_SAMPLE_INTERVAL_MS = 500;
const MAX_CHANGE_COUNT = 10;

/** @typedef {{timeMs: number, entries: Map<string, Entry>, eventCount: number}} Sample */
/** @typedef {{timeMs: number, key: string, rank: number, isEntry: boolean}} Change */

/** @param {Entry} entry */
export function getMidpoint(entry) {
  return Math.floor((entry.count_min + entry.count_max) / 2);
}

export class RankingHistory {
  /** @type {Answer | null} */
  answer = null;
  /** @type {Change[]} newest first */
  changes = [];
  /** @type {Sample} */
  #latest = { timeMs: 0, entries: new Map(), eventCount: 0 };
  /** @type {Sample[]} oldest first */
  #samples = [];
  /** @type {Sample[]} the samples from the start of the rate window */
  #rateSamples = [];

  /** @param {Answer} answer */
  addAnswer(answer) {
    const sample = {
      timeMs: Date.parse(answer.as_of),
      entries: new Map(answer.ranking.map((entry) => [entry.key, entry])),
      eventCount: answer.sites.reduce((sum, site) => sum + site.watermark, 0),
    };
    if (this.answer !== null) {
      const changes = [...findChanges(sample, this.#latest, true), ...findChanges(this.#latest, sample, false)];
      this.changes = [...changes.map((change) => ({ ...change, timeMs: sample.timeMs })), ...this.changes];
      this.changes.splice(MAX_CHANGE_COUNT);
    }
    this.answer = answer;
    this.#latest = sample;
    if (sample.timeMs - (this.#samples.at(-1)?.timeMs ?? -Infinity) >= MIN_SAMPLE_INTERVAL_MS) {
      this.#samples.push(sample);
    }
    this.#samples = selectWindow(this.#samples, sample.timeMs - MOVEMENT_WINDOW_MS);
    this.#rateSamples = selectWindow(this.#samples, sample.timeMs - RATE_WINDOW_MS);
  }

  getEventCount() {
    return this.#latest.eventCount;
  }

  /** @returns {number | undefined} events per second of all keys */
  getEventRate() {
    const [first] = this.#rateSamples;
    return first && this.#divideByTime(this.#latest.eventCount - first.eventCount, first);
  }

  /**
   * @param {Entry} entry
   * @returns {number | undefined} events per second, estimated from the midpoints of the count bounds
   */
  getKeyRate(entry) {
    for (const sample of this.#rateSamples) {
      const earlier = sample.entries.get(entry.key);
      if (earlier) return this.#divideByTime(getMidpoint(entry) - getMidpoint(earlier), sample);
    }
    return undefined;
  }

  /**
   * @param {Entry} entry
   * @returns {number | undefined} ranks gained, or undefined if the key has entered the ranking
   */
  getRankGain(entry) {
    const earlier = this.#samples[0].entries.get(entry.key);
    return earlier && earlier.rank - entry.rank;
  }

  /**
   * @param {number} increase
   * @param {Sample} since
   */
  #divideByTime(increase, since) {
    const seconds = (this.#latest.timeMs - since.timeMs) / 1000;
    return seconds > 0 ? Math.max(0, increase) / seconds : undefined;
  }
}

/**
 * Returns the items after startMs, and the last one before it.
 * @template {{timeMs: number}} T
 * @param {T[]} items oldest first
 * @param {number} startMs
 */
export function selectWindow(items, startMs) {
  return items.slice(
    Math.max(
      0,
      items.findLastIndex((item) => item.timeMs <= startMs),
    ),
  );
}

/**
 * Returns the keys of sample that other lacks.
 * @param {Sample} sample
 * @param {Sample} other
 * @param {boolean} isEntry
 */
function findChanges(sample, other, isEntry) {
  return [...sample.entries.values()]
    .filter((entry) => !other.entries.has(entry.key))
    .slice(0, MAX_CHANGE_COUNT / 2)
    .map(({ key, rank }) => ({ key, rank, isEntry }));
}
