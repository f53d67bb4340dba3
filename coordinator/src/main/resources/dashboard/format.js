/** @file Text forms of numbers, keys and definitions. */

/** @import {Answer, Bounds, Definition, RateBounds} from "./types.js" */

import { createLookalikeTest, WORD } from "./lookalikes.js";

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
const SI_PREFIXES = ["", "k", "M", "G", "T", "P", "E"];
const MAX_LISTED_SITES = 8;
/** What follows the backslash of an escape sequence in a key. */
const ESCAPE_BODY = String.raw`x(?:[01][0-9A-F]|20|5C|7F)|u\{[0-9A-F]{1,5}\}`;
const INVISIBLE = String.raw`(?! )[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]`;
const ESCAPED_PATTERN = new RegExp(String.raw`${INVISIBLE}| $|\\(?=${ESCAPE_BODY})`, "gu");
const ESCAPE_PATTERN = new RegExp(String.raw`\\(?:${ESCAPE_BODY})`, "gu");
const ESCAPE_OR_WORD_PATTERN = new RegExp(`${ESCAPE_PATTERN.source}|${WORD}`, "gu");

/** @param {number | bigint} count */
export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

/**
 * @param {number} count
 * @param {string} noun in the singular
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Rounds down, so that the share of a lower bound is a lower bound.
 * @param {bigint} count
 * @param {bigint | undefined} total
 */
export function formatShare(count, total) {
  if (!total) return "–";
  const percent = Number((10_000n * count) / total) / 100;
  return count > 0n && percent === 0 ? "<0.01%" : `${percent.toFixed(2)}%`;
}

/** @param {Bounds} bounds */
export function formatBounds({ count_min: min, count_max: max }) {
  return min === max ? formatCount(min) : `${formatCount(min)} to ${formatCount(max)}`;
}

/**
 * Returns about three significant digits, such as "1.23M" or "1.23 MB/s".
 * @param {number | undefined} value
 * @param {string} [unit]
 */
export function formatCompact(value, unit) {
  if (value === undefined) return "–";
  const index = Math.min(Math.max(0, Math.floor(Math.log10(value / 0.9995) / 3)), SI_PREFIXES.length - 1);
  const digits = COMPACT_FORMAT.format(Math.round((value / 1000 ** index) * 100) / 100);
  return unit === undefined ? digits + SI_PREFIXES[index] : `${digits} ${SI_PREFIXES[index]}${unit}`;
}

/**
 * Returns "69 ±5", or only the upper bound if the error is over half of the value.
 * @param {RateBounds | undefined} rate
 * @param {string} [suffix]
 */
export function formatRate(rate, suffix = "") {
  if (rate === undefined) return "–";
  const error = (rate.max - rate.min) / 2;
  if (error > rate.min) return `<${formatCompact(rate.max)}${suffix}`;
  return formatCompact(rate.min + error) + (error === 0 ? "" : ` ±${formatCompact(error)}`) + suffix;
}

/** @param {number} durationMs negative if unknown */
export function formatDuration(durationMs) {
  const seconds = durationMs / 1000;
  if (seconds < 0) return "unknown";
  if (seconds < 1) return `${durationMs} ms`;
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${formatCount(seconds / 3600)} h`;
}

/**
 * Returns the local time, with the date unless that is today.
 * @param {number | string} time milliseconds since the epoch, or RFC 3339
 */
export function formatTime(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  const day = isToday ? "" : `${date.toLocaleDateString("en-GB", { day: "numeric", month: "short" })} `;
  return day + date.toLocaleTimeString("en-GB");
}

/** @param {Answer} answer */
export function formatAnswerTime(answer) {
  return formatTime((answer.final ? answer.period_end : answer.storedAtMs) ?? answer.as_of);
}

/**
 * @param {string[]} ids
 * @param {number} [siteCount] if ids are only some of the sites
 */
export function formatSiteList(ids, siteCount = ids.length) {
  const listedIds = ids.slice(0, MAX_LISTED_SITES);
  const restCount = siteCount - listedIds.length;
  return listedIds.join(", ") + (restCount > 0 ? ` and ${formatCount(restCount)} more` : "");
}

/**
 * Replaces each character that is invisible, reorders text or imitates another with its code point, as `edgetopk top`
 * does. So is a backslash that would read as such a replacement, so that different keys have different texts.
 * @param {string} key
 */
export function escapeKey(key) {
  const text = key.replace(ESCAPED_PATTERN, formatEscape);
  if (!/\P{ASCII}/u.test(text)) return text;
  return text.replace(ESCAPE_OR_WORD_PATTERN, (word) => {
    const isLookalike = createLookalikeTest(word);
    return [...word].map((character) => (isLookalike(character) ? formatEscape(character) : character)).join("");
  });
}

/** @param {string} character */
function formatEscape(character) {
  const codePoint = character.codePointAt(0) ?? 0;
  const digits = codePoint.toString(16).toUpperCase();
  return codePoint < 0x80 ? `\\x${digits.padStart(2, "0")}` : `\\u{${digits}}`;
}

/**
 * Returns the key that escapeKey spells as text.
 * @param {string} text
 */
export function unescapeKey(text) {
  return text.replace(ESCAPE_PATTERN, (escape) => String.fromCodePoint(parseInt(escape.replace(/^..\{?/, ""), 16)));
}

/** @param {Definition} definition */
export function formatDefinition({
  key = ["key"],
  where = [],
  weight,
  window = "all",
  time_zone: zone = "UTC",
  sites,
}) {
  const period = `per ${window} (${zone})`;
  const ranges = { all: "over all time", hour: period, day: period, week: period, month: period };
  const range = /** @type {Record<string, string>} */ (ranges)[window] ?? `in the last ${window}`;
  const labels = Object.entries(sites ?? {}).map(([name, value]) => `${name}=${value}`);
  return [
    `${weight ? `Sum of ${weight}` : "Events"} by ${key.join(" and ")} ${range}`,
    where.length === 0 ? "" : `, where ${where.join(" and ")}`,
    labels.length === 0 ? "" : `, at the sites with ${labels.join(" and ")}`,
  ].join("");
}
