/** @file Which keys a search matches, and which one Enter opens. */

/** @import {Entry} from "./types.js" */

import { escapeKey, unescapeKey } from "./format.js";

/**
 * @param {Entry[]} ranking
 * @param {string} search
 */
export function findMatches(ranking, search) {
  const query = search.trim().toLowerCase();
  return ranking.filter(({ key }) => [key, escapeKey(key)].some((text) => text.toLowerCase().includes(query)));
}

/**
 * Returns the first reading of search that is ranked or has events: as the page spells keys or literally, and then
 * without surrounding spaces. "/seg1" need not be ranked to differ from "/seg10".
 * @param {Entry[]} ranking
 * @param {string} search
 * @param {boolean} allowsMatch whether the only match of search is returned if no reading has events
 * @param {(key: string) => Promise<boolean>} hasEvents
 */
export async function findKeyToOpen(ranking, search, allowsMatch, hasEvents) {
  const readings = [search, search.trim()].flatMap((text) => [unescapeKey(text), text]).filter(Boolean);
  const matches = findMatches(ranking, search);
  const fallback = allowsMatch && matches.length === 1 ? matches[0].key : unescapeKey(search.trim());
  const candidates = [...new Set(readings)];
  if (candidates.every((key) => key === fallback)) return fallback;
  for (const key of candidates) {
    // After a failure, the panel shows the cause for this key.
    if (ranking.some((entry) => entry.key === key) || (await hasEvents(key).catch(() => true))) return key;
  }
  return fallback;
}
