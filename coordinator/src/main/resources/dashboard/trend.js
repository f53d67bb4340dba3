/**
 * @file What successive answers prove together: lower bounds that do not fall, bounds on rates, rank changes, entries
 * and exits. `edgetopk top` applies the same rules.
 */

/** @import {Answer, Bounds, Entry, RateBounds} from "./types.js" */

const RATE_WINDOW_MS = 30_000;
const MOVEMENT_WINDOW_MS = 60_000;
const MAX_CHANGE_COUNT = 500;

/**
 * @typedef {object} Sample
 * @property {number} timeMs
 * @property {Map<string, Entry>} entries
 * @property {number} eventCount
 * @property {string} siteSet
 * @property {string} countedRange identifies the events that the counts start from
 * @property {string} staleWatermarks
 * @property {number} maxLagMs the largest age of a fresh site's cut, or -1 if no site is fresh
 */
/** @typedef {{timeMs: number, key: string, rank: number, isEntry: boolean}} Change */

export class RankingTrend {
  /** @type {Answer | null} the latest answer, with the lower bounds that earlier ones have raised */
  answer = null;
  /** @type {Change[]} the latest change of each key, newest first */
  changes = [];
  entryCount = 0;
  exitCount = 0;
  /** @type {Sample[]} oldest first */
  #samples = [];
  /** @type {Sample[]} the samples that the latest one can be compared with for a rate, oldest first */
  #rateSamples = [];

  /**
   * @param {Answer} answer
   * @throws {Error} if its version is older than the latest one
   */
  addAnswer(answer) {
    const version = this.answer?.version ?? -1;
    if (answer.version < version) throw new Error(`version=${answer.version} is older than ${version}`);
    if (answer.version === version) return;
    const previous = this.#samples.at(-1);
    const sample = createSample(answer);
    const ranking = raiseLowerBounds(
      answer.ranking,
      previous?.countedRange === sample.countedRange ? previous.entries : new Map(),
    );
    sample.entries = new Map(ranking.map((entry) => [entry.key, entry]));
    if (previous)
      this.#addChanges(findChanges(sample, previous, true), findChanges(previous, sample, false), sample.timeMs);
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
    return this.#findRate(({ eventCount }) => ({ count_min: BigInt(eventCount), count_max: BigInt(eventCount) }));
  }

  /**
   * Returns the increase per second of a key at the fresh sites.
   * @param {string} key
   */
  findKeyRate(key) {
    const countedRange = this.#samples.at(-1)?.countedRange;
    return this.#findRate((sample) => (sample.countedRange === countedRange ? sample.entries.get(key) : undefined));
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
   * @param {Omit<Change, "timeMs">[]} entries
   * @param {Omit<Change, "timeMs">[]} exits
   * @param {number} timeMs
   */
  #addChanges(entries, exits, timeMs) {
    this.entryCount += entries.length;
    this.exitCount += exits.length;
    const changes = [...entries, ...exits].map((change) => ({ ...change, timeMs }));
    const changedKeys = new Set(changes.map(({ key }) => key));
    this.changes = [...changes, ...this.changes.filter(({ key }) => !changedKeys.has(key))].slice(0, MAX_CHANGE_COUNT);
  }

  /**
   * @param {(sample: Sample) => Bounds | undefined} selectCount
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
    siteSet: String(sites.map((site) => [site.id, site.generation])),
    countedRange: String(sites.map((site) => [site.id, site.generation, site.first, site.window_start])),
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
    earlier.siteSet === later.siteSet &&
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
    .map(({ key, rank }) => ({ key, rank, isEntry }));
}
