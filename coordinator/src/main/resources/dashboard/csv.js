/** @file The CSV export. */

/** @import {Answer} from "./types.js" */

import { getIncompleteSiteIds, getStartTime, hasIncompleteInput } from "./coverage.js";
import { escapeKey } from "./format.js";

const HEADER =
  "rank,key,count_min,count_max,version,ranking,period_start,period_end,scope,status,total,missing_sites,unit";

/**
 * Saves the same text as `edgetopk top --output csv`.
 * @param {string} name of the ranking
 * @param {string} unit of the counts
 * @param {Answer} answer
 * @param {boolean} isDisconnected whether answer is the last one of a stream that has ended
 */
export function downloadCsv(name, unit, answer, isDisconnected) {
  // The API's times have one format, so they sort as text.
  const endTime = answer.period_end && answer.period_end < answer.as_of ? answer.period_end : answer.as_of;
  const common = [
    answer.version,
    name,
    ...[getStartTime(answer), endTime].map((time) => time.replace(".000Z", "Z")),
    answer.scope ?? "all",
    answer.final ? "final" : isDisconnected ? "disconnected" : getStatusName(answer),
    answer.total ?? "",
    formatField(formatMissingSites(answer)),
    formatField(unit),
  ];
  const rows = answer.ranking.map((entry) =>
    [entry.rank, formatField(entry.key), entry.count_min, entry.count_max, ...common].join(","),
  );
  // Without a byte-order mark, Excel reads the file in the system's legacy encoding.
  const file = new Blob(["\uFEFF", [HEADER, ...rows, ""].join("\n")], { type: "text/csv;charset=utf-8" });
  const link = document.createElement("a");
  link.href = URL.createObjectURL(file);
  link.download = `${name === "default" ? "topk" : name}-${answer.version}.csv`;
  link.click();
  URL.revokeObjectURL(link.href);
}

/** @param {Answer} answer */
function formatMissingSites(answer) {
  const omittedCount = answer.site_summary?.omitted_count ?? 0;
  const ids = getIncompleteSiteIds(answer);
  return ids.join(" ") + (omittedCount > 0 && ids.length > 0 ? " ..." : "");
}

/**
 * Returns the status that the page's badge has for answer.
 * @param {Answer} answer
 */
function getStatusName(answer) {
  const { status, scope = "all" } = answer;
  if (status !== "blocked" && scope !== "all") return "partial";
  return status === "live" && hasIncompleteInput(answer) ? "incomplete" : status;
}

/**
 * A value that a spreadsheet would evaluate gets a leading apostrophe, and so does one that has such a prefix.
 * @param {string} value
 */
function formatField(value) {
  const text = escapeKey(value).replace(/^(?='* *[=+\-@])/, "'");
  return /[",;]|^ /.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}
