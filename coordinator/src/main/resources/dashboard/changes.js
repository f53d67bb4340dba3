/** @file The list of keys that entered or left the ranking. */

/** @import {RankingTrend} from "./trend.js" */

import { getElement, setText, updateRows } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { createKeyCell } from "./ranking.js";

/**
 * The rows stay in place while the user points at them, has focused one or has scrolled.
 * @param {RankingTrend} trend
 */
export function renderChanges({ changes, entryCount, exitCount }) {
  const list = getElement("change-list");
  const rows = getElement("change-rows");
  const isHeld = rows.childElementCount > 0 && (list.matches(":hover, :has(:focus-visible)") || list.scrollTop > 0);
  const totals = `${formatCount(entryCount)} in, ${formatCount(exitCount)} out since this view was opened`;
  setText(getElement("change-summary"), totals + (isHeld ? " (list paused)" : ""));
  if (isHeld) return;
  updateRows(rows, changes, ({ timeMs, key, rank, isEntry }) => [
    { text: formatTime(timeMs) },
    isEntry ? { text: `in at ${rank}`, className: "up" } : { text: `out from ${rank}`, className: "down" },
    createKeyCell(key),
  ]);
}
