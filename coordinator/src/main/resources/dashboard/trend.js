/**
 * @file What successive answers prove together: lower bounds that do not fall, bounds on rates, rank changes, entries
 * and exits. `edgetopk top` applies the same rules.
 */

/** @import {Answer, Entry, RateBounds} from "./types.js" */

const RATE_WINDOW_MS = 30_000;
const MOVEMENT_WINDOW_MS = 60_000;
const MAX_CHANGE_COUNT = 10;

/**
 * @typedef {object} Sample
 * @property {number} timeMs
 * @property {Map<string, Entry>} entries
 * @property {number} eventCount
 * @property {string} countedRange identifies the events that the counts start from
 * @property {string} staleWatermarks
 * @property {number} maxLagMs the largest age of a fresh site's cut, or -1 if no site is fresh
 */
/** @typedef {{timeMs: number, key: string, rank: number, isEntry: boolean}} Change */

export class RankingTrend {
  /** @type {Answer | null} the latest answer, with the lower bounds that earlier ones have raised */
  answer = null;
  /** @type {Change[]} newest first */
  changes = [];
  /** @type {Sample[]} oldest first */
  #samples = [];
  /** @type {Sample[]} the samples that the latest one can be compared with for a rate, oldest first */
  #rateSamples = [];

  /** @param {Answer} answer */
  addAnswer(answer) {
    const previous = this.#samples.at(-1);
    const sample = createSample(answer);
    const ranking = raiseLowerBounds(
      answer.ranking,
      previous?.countedRange === sample.countedRange ? previous.entries : new Map(),
    );
    sample.entries = new Map(ranking.map((entry) => [entry.key, entry]));
    if (previous) {
      const changes = [...findChanges(sample, previous, true), ...findChanges(previous, sample, false)];
      this.changes = [...changes.map((change) => ({ ...change, timeMs: sample.timeMs })), ...this.changes];
      this.changes.splice(MAX_CHANGE_COUNT);
    }
    this.answer = { ...answer, ranking };
    const earlier = this.#samples.filter(({ timeMs }) => timeMs <= sample.timeMs);
    this.#samples = selectWindow([...earlier, sample], sample.timeMs - MOVEMENT_WINDOW_MS);
    this.#rateSamples = earlier.filter((other) => canBoundRate(other, sample));
  }

  getEventCount() {
    return this.#samples.at(-1)?.eventCount ?? 0;
  }

  /** Returns the events per second of all keys at the fresh sites. */
  findEventRate() {
    return this.#findRate(({ eventCount }) => ({ count_min: eventCount, count_max: eventCount }));
  }

  /**
   * Returns the increase per second of a key at the fresh sites.
   * @param {string} key
   */
  findKeyRate(key) {
    return this.#findRate((sample) => sample.entries.get(key));
  }

  /**
   * @param {Entry} entry
   * @returns {number | undefined} ranks gained, or undefined if the key has entered the ranking
   */
  findRankGain(entry) {
    const earlier = this.#samples[0].entries.get(entry.key);
    return earlier && earlier.rank - entry.rank;
  }

  /**
   * @param {(sample: Sample) => Pick<Entry, "count_min" | "count_max"> | undefined} selectCount
   * @returns {RateBounds | undefined}
   */
  #findRate(selectCount) {
    const first = this.#rateSamples.find(selectCount);
    const last = this.#samples.at(-1);
    const [from, to] = [first && selectCount(first), last && selectCount(last)];
    if (!first || !last || !from || !to) return undefined;
    const elapsedMs = last.timeMs - first.timeMs;
    return {
      min: (1000 * Math.max(0, Number(to.count_min - from.count_max))) / (elapsedMs + first.maxLagMs),
      max: (1000 * Number(to.count_max - from.count_min)) / (elapsedMs - last.maxLagMs),
    };
  }
}

/**
 * Returns the items after startMs, and the last one before it.
 * @template {{timeMs: number}} T
 * @param {T[]} items oldest first
 * @param {number} startMs
 */
export function selectWindow(items, startMs) {
  const startIndex = items.findLastIndex((item) => item.timeMs <= startMs);
  return items.slice(Math.max(0, startIndex));
}

/**
 * @param {Answer} answer
 * @returns {Sample} without entries
 */
function createSample({ as_of: asOf, sites }) {
  return {
    timeMs: Date.parse(asOf),
    entries: new Map(),
    eventCount: sites.reduce((sum, site) => sum + site.watermark, 0),
    countedRange: String(sites.map((site) => [site.id, site.generation])),
    staleWatermarks: String(sites.filter((site) => site.stale).map((site) => [site.id, site.watermark])),
    maxLagMs: Math.max(-1, ...sites.filter((site) => !site.stale).map((site) => site.lag_ms)),
  };
}

/**
 * A stale site that advances adds events of an unknown interval.
 * @param {Sample} earlier
 * @param {Sample} later
 */
function canBoundRate(earlier, later) {
  const elapsedMs = later.timeMs - earlier.timeMs;
  return (
    later.maxLagMs >= 0 &&
    elapsedMs > later.maxLagMs &&
    elapsedMs <= RATE_WINDOW_MS &&
    earlier.countedRange === later.countedRange &&
    earlier.staleWatermarks === later.staleWatermarks
  );
}

/**
 * A key's count is at least its earlier lower bound, and that of the next rank.
 * @param {Entry[]} ranking
 * @param {Map<string, Entry>} earlierEntries
 */
function raiseLowerBounds(ranking, earlierEntries) {
  const raised = ranking.map((entry) => ({ ...entry }));
  for (let index = raised.length - 1; index >= 0; index--) {
    const entry = raised[index];
    for (const other of [earlierEntries.get(entry.key), raised[index + 1]]) {
      if (other && other.count_min > entry.count_min) entry.count_min = other.count_min;
    }
  }
  return raised;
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
