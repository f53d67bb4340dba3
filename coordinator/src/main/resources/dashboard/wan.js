/** @file The measured WAN cost and the estimated cost of forwarding, over time. */

/** @import {RankingTrend} from "./trend.js" */
/** @import {Replica} from "./types.js" */

import { renderChart } from "./chart.js";
import { getElement } from "./dom.js";
import { formatCompact } from "./format.js";
import { selectWindow } from "./trend.js";

const RATE_WINDOW_MS = 10_000;
const MIN_RATE_WINDOW_MS = 3000;
const MIN_SPAN_MS = 60_000;
const MAX_SPAN_MS = 15 * 60_000;
const MAX_POINT_GAP_MS = 6000;

/** @typedef {{timeMs: number, actual: number, forwarding: number | undefined}} Point bytes per second */

export class WanHistory {
  /** @type {Point[]} oldest first */
  points = [];
  /** @type {Map<string, number>} */
  #replicaByteCounts = new Map();
  /** @type {{timeMs: number, byteCount: number}[]} */
  #totals = [];

  /**
   * @param {Replica[]} replicas
   * @param {number | undefined} forwarding bytes per second
   */
  addSample(replicas, forwarding) {
    const timeMs = Date.now();
    let byteCount = this.#totals.at(-1)?.byteCount ?? 0;
    for (const { id, wan } of replicas) {
      if (wan === undefined) continue;
      const replicaByteCount = wan.bytes_sent + wan.bytes_received;
      // A counter falls when its replica restarts.
      byteCount += Math.max(0, replicaByteCount - (this.#replicaByteCounts.get(id) ?? replicaByteCount));
      this.#replicaByteCounts.set(id, replicaByteCount);
    }
    this.#totals = selectWindow([...this.#totals, { timeMs, byteCount }], timeMs - RATE_WINDOW_MS);
    const [first] = this.#totals;
    if (timeMs - first.timeMs >= MIN_RATE_WINDOW_MS) {
      const actual = (1000 * (byteCount - first.byteCount)) / (timeMs - first.timeMs);
      this.points = [
        ...this.points.filter((point) => point.timeMs > timeMs - MAX_SPAN_MS),
        { timeMs, actual, forwarding },
      ];
    }
  }
}

/**
 * Assumes one line of text for each event, with the mean length of the ranked keys.
 * @param {RankingTrend} trend
 * @returns {number | undefined} bytes per second
 */
export function estimateForwardingRate(trend) {
  const encoder = new TextEncoder();
  let byteCount = 0;
  let eventCount = 0;
  for (const entry of trend.answer?.ranking ?? []) {
    byteCount += Number(entry.count_min) * (encoder.encode(entry.key).length + 1);
    eventCount += Number(entry.count_min);
  }
  const eventRate = trend.findEventRate()?.min;
  return eventRate && eventCount && (eventRate * byteCount) / eventCount;
}

/**
 * Draws both series on a logarithmic scale, since they differ by orders of magnitude.
 * @param {Point[]} points
 */
export function renderWanChart(points) {
  const values = points.flatMap((point) => [point.actual, point.forwarding ?? 0]).filter((value) => value >= 1);
  const minExponent = values.length === 0 ? 1 : Math.floor(Math.log10(Math.min(...values)));
  const maxExponent = Math.max(minExponent + 2, Math.ceil(Math.log10(Math.max(1, ...values))));
  const endMs = points.at(-1)?.timeMs ?? Date.now();
  /** @param {number} exponent */
  const toHeight = (exponent) => Math.max(0, exponent - minExponent) / (maxExponent - minExponent);
  /** @param {"actual" | "forwarding"} name */
  const createSeries = (name) =>
    points
      .filter((point) => point[name] !== undefined)
      .map((point) => ({ timeMs: point.timeMs, height: toHeight(Math.log10(point[name] ?? 0)) }));
  renderChart(getElement("wan-chart"), {
    startMs: Math.min(endMs - MIN_SPAN_MS, points[0]?.timeMs ?? endMs),
    endMs,
    maxGapMs: MAX_POINT_GAP_MS,
    gridLines: Array.from({ length: maxExponent - minExponent + 1 }, (_, index) => ({
      height: toHeight(minExponent + index),
      label: formatCompact(10 ** (minExponent + index), "B/s"),
    })),
    series: { forwarding: createSeries("forwarding"), actual: createSeries("actual") },
  });
}
