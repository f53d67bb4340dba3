/** @file Which keys a search matches, and which one Enter opens. */

/** @import {Entry} from "./types.js" */

import { escapeKey } from "./format.js";

/**
 * @param {Entry[]} ranking
 * @param {string} search
 */
export function findMatches(ranking, search) {
  const query = search.trim().toLowerCase();
  return ranking.filter(({ key }) => [key, escapeKey(key)].some((text) => text.toLowerCase().includes(query)));
}

/**
 * Returns the ranked key that search spells, also in its escaped form; otherwise search without surrounding spaces.
 * @param {Entry[]} ranking
 * @param {string} search
 */
export function findTypedKey(ranking, search) {
  const keys = ranking.map(({ key }) => key);
  if (keys.includes(search)) return search;
  const text = search.trim();
  return keys.includes(text) ? text : (keys.find((key) => escapeKey(key) === text) ?? text);
}

/**
 * Returns the only match, unless search is itself a key: "/seg1" need not be ranked to differ from "/seg10".
 * @param {Entry[]} ranking
 * @param {string} search
 * @param {(key: string) => Promise<boolean>} hasEvents
 */
export async function findKeyToOpen(ranking, search, hasEvents) {
  const typedKey = findTypedKey(ranking, search);
  const matches = findMatches(ranking, search);
  if (matches.length !== 1 || matches[0].key === typedKey) return typedKey;
  return (await hasEvents(typedKey).catch(() => true)) ? typedKey : matches[0].key;
}
