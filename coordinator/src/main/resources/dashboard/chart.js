/** @file A line chart over time, in an SVG element whose viewBox is 460 by 150. */

import { formatTime } from "./format.js";

const PLOT = { left: 66, right: 456, top: 8, bottom: 130 };

/**
 * Heights run from 0 at the bottom to 1 at the top.
 * @typedef {object} Chart
 * @property {number} startMs
 * @property {number} endMs
 * @property {number} maxGapMs points that are further apart are not connected
 * @property {{height: number, label: string}[]} gridLines
 * @property {Record<string, {timeMs: number, height: number}[]>} series by class name, oldest first
 */

/**
 * @param {Element} svg
 * @param {Chart} chart
 */
export function renderChart(svg, { startMs, endMs, maxGapMs, gridLines, series }) {
  /** @param {number} timeMs */
  const toX = (timeMs) => PLOT.left + ((PLOT.right - PLOT.left) * (timeMs - startMs)) / (endMs - startMs);
  /** @param {number} height */
  const toY = (height) => PLOT.bottom - (PLOT.bottom - PLOT.top) * height;

  const shapes = gridLines.flatMap(({ height, label }) => [
    createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: toY(height), y2: toY(height) }),
    createShape("text", { x: PLOT.left - 6, y: toY(height) + 3, "text-anchor": "end" }, label),
  ]);
  ["start", "middle", "end"].forEach((anchor, index) => {
    const timeMs = startMs + (index * (endMs - startMs)) / 2;
    shapes.push(
      createShape("text", { x: toX(timeMs), y: PLOT.bottom + 16, "text-anchor": anchor }, formatTime(timeMs)),
    );
  });
  for (const [className, points] of Object.entries(series)) {
    const commands = points.map(({ timeMs, height }, index) => {
      const position = `${toX(timeMs).toFixed(1)},${toY(height).toFixed(1)}`;
      // The empty segment draws a point without neighbors as a dot.
      return index > 0 && timeMs - points[index - 1].timeMs <= maxGapMs ? `L${position}` : `M${position}h0`;
    });
    shapes.push(createShape("path", { class: className, d: commands.join("") }));
  }
  svg.replaceChildren(...shapes);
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
