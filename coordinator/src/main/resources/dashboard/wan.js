/** @file The measured WAN cost and the estimated cost of forwarding, over time. */

/** @import {RateBounds, Replica} from "./types.js" */

import { renderChart } from "./chart.js";
import { getElement, setText } from "./dom.js";
import { formatCompact } from "./format.js";

/** The coordinators see only ranked keys, whose lengths say nothing about the traffic, so this is an assumption. */
const FORWARDED_EVENT_BYTE_COUNT = 64;
const RATE_WINDOW_MS = 10_000;
const MIN_RATE_WINDOW_MS = 3000;
const MIN_SPAN_MS = 60_000;
const MAX_SPAN_MS = 15 * 60_000;
const MAX_POINT_GAP_MS = 6000;

/** @typedef {{timeMs: number, actual: number, forwarding: number | undefined, siteCount: number}} Point with rates in bytes per second */

export class WanHistory {
  /** @type {Point[]} oldest first */
  points = [];
  /** @type {Map<string, number>} */
  #replicaByteCounts = new Map();
  /** @type {{timeMs: number, byteCount: number}[]} */
  #totals = [];

  /**
   * @param {Replica[]} replicas
   * @param {RateBounds | undefined} eventRate of all sites
   */
  addSample(replicas, eventRate) {
    const timeMs = Date.now();
    let byteCount = this.#totals.at(-1)?.byteCount ?? 0;
    for (const { id, wan } of replicas) {
      if (wan === undefined) continue;
      const replicaByteCount = wan.bytes_sent + wan.bytes_received;
      // A counter falls when its replica restarts.
      byteCount += Math.max(0, replicaByteCount - (this.#replicaByteCounts.get(id) ?? replicaByteCount));
      this.#replicaByteCounts.set(id, replicaByteCount);
    }
    const startIndex = this.#totals.findLastIndex((total) => total.timeMs <= timeMs - RATE_WINDOW_MS);
    this.#totals = [...this.#totals.slice(Math.max(0, startIndex)), { timeMs, byteCount }];
    const [first] = this.#totals;
    if (timeMs - first.timeMs >= MIN_RATE_WINDOW_MS) {
      const actual = (1000 * (byteCount - first.byteCount)) / (timeMs - first.timeMs);
      const forwarding = eventRate && eventRate.min * FORWARDED_EVENT_BYTE_COUNT;
      const siteCount = replicas.find(({ role }) => role === "leader")?.site_links ?? 0;
      this.points = [
        ...this.points.filter((point) => point.timeMs > timeMs - MAX_SPAN_MS),
        { timeMs, actual, forwarding, siteCount },
      ];
    }
  }
}

/**
 * @param {Point[]} points
 * @param {boolean} isCurrent whether the page shows the present
 */
export function renderWan(points, isCurrent) {
  const { actual, forwarding, siteCount } = (isCurrent && points.at(-1)) || {};
  const texts = {
    "total-wan": formatCompact(actual && siteCount ? actual / siteCount : undefined, "B/s"),
    "total-saving": actual && forwarding ? formatRatio(forwarding / actual) : "–",
    "wan-actual": formatCompact(actual, "B/s"),
    "wan-forwarding": formatCompact(forwarding, "B/s"),
    "wan-forwarding-label": `forwarding, at ${FORWARDED_EVENT_BYTE_COUNT} B an event`,
  };
  Object.entries(texts).forEach(([id, text]) => setText(getElement(id), text));
  renderWanChart(points);
}

/** @param {number} ratio the cost of forwarding divided by the actual cost */
function formatRatio(ratio) {
  const factor = Math.max(ratio, 1 / ratio).toLocaleString("en-US", { maximumSignificantDigits: 2 });
  return `${factor}× ${ratio >= 1 ? "less" : "more"}`;
}

/**
 * Draws both series on a logarithmic scale, since they differ by orders of magnitude.
 * @param {Point[]} points
 */
function renderWanChart(points) {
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
