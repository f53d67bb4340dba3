/** @file The measured WAN cost and the estimated cost of forwarding, over time. */

/** @import {RankingTrend} from "./trend.js" */
/** @import {Replica} from "./types.js" */

import { getElement } from "./dom.js";
import { formatCompact, formatTime } from "./format.js";
import { selectWindow } from "./trend.js";

const RATE_WINDOW_MS = 10_000;
const MIN_RATE_WINDOW_MS = 3000;
const MIN_SPAN_MS = 60_000;
const MAX_SPAN_MS = 15 * 60_000;
const MAX_POINT_GAP_MS = 6000;
/** In the units of the chart's viewBox. */
const PLOT = { left: 58, right: 456, top: 8, bottom: 130 };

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
    byteCount += entry.count_min * (encoder.encode(entry.key).length + 1);
    eventCount += entry.count_min;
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
  const spanMs = Math.max(MIN_SPAN_MS, endMs - (points[0]?.timeMs ?? endMs));
  /** @param {number} timeMs */
  const toX = (timeMs) => PLOT.right - ((PLOT.right - PLOT.left) * (endMs - timeMs)) / spanMs;
  /** @param {number} value */
  const toY = (value) =>
    PLOT.bottom -
    ((PLOT.bottom - PLOT.top) * Math.max(0, Math.log10(value) - minExponent)) / (maxExponent - minExponent);

  const shapes = [];
  for (let exponent = minExponent; exponent <= maxExponent; exponent++) {
    const y = toY(10 ** exponent);
    shapes.push(createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }));
    shapes.push(
      createShape("text", { x: PLOT.left - 6, y: y + 3, "text-anchor": "end" }, formatCompact(10 ** exponent, "B/s")),
    );
  }
  ["start", "middle", "end"].forEach((anchor, index) => {
    const timeMs = endMs - spanMs + (index * spanMs) / 2;
    shapes.push(
      createShape("text", { x: toX(timeMs), y: PLOT.bottom + 16, "text-anchor": anchor }, formatTime(timeMs)),
    );
  });
  for (const series of /** @type {const} */ (["forwarding", "actual"])) {
    const known = points.filter((point) => point[series] !== undefined);
    const commands = known.map((point, index) => {
      const isConnected = index > 0 && point.timeMs - known[index - 1].timeMs <= MAX_POINT_GAP_MS;
      return `${isConnected ? "L" : "M"}${toX(point.timeMs).toFixed(1)},${toY(point[series] ?? 0).toFixed(1)}`;
    });
    shapes.push(createShape("path", { class: series, d: commands.join("") }));
  }
  getElement("wan-chart").replaceChildren(...shapes);
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function createShape(tagName, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.textContent = text;
  return shape;
}
