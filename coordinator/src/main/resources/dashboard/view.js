/**
 * @file Everything that the user has chosen to see. It is kept only in the URL's fragment, which no server or proxy
 * receives.
 */

/**
 * @typedef {object} View
 * @property {string} ranking the name, or "" until the page has chosen the first one
 * @property {string} at the RFC 3339 time of a stored answer, or ""
 * @property {string} period "last" or an RFC 3339 time within a calendar period, or "". It overrides at
 * @property {string} movement in minutes
 * @property {string} search
 * @property {string} site part of a site ID
 * @property {string} key the opened key, or ""
 * @property {string} range of the opened key's history, in hours
 * @property {string} by the field by which the opened key's retained records are ranked, or ""
 * @property {string} from with to, the RFC 3339 times of those records, or ""
 * @property {string} to
 * @property {string} filters the JSON of pairs of a field and the value that those records must have, or "". The field "" has a
 *     condition, which only the coordinator parses
 */

/** What a key's dialog drops when it closes. */
export const NO_KEY = { key: "", by: "", from: "", to: "", filters: "" };

/** @type {View} */
const DEFAULTS = { ranking: "", at: "", period: "", movement: "5", search: "", site: "", range: "6", ...NO_KEY };

/** @param {string} text */
const isTime = (text) => !Number.isNaN(Date.parse(text));

/** @type {Record<string, (text: string) => boolean>} */
const VALIDATORS = {
  at: isTime,
  from: isTime,
  to: isTime,
  filters: isFilterList,
  period: (text) => text === "last" || isTime(text),
  movement: (text) => ["1", "5", "15", "60"].includes(text),
  range: (text) => ["1", "6", "24", "168"].includes(text),
};

/** @returns {View} with the default in place of each invalid value */
export function getView() {
  const parameters = [...new URLSearchParams(location.hash.slice(1))];
  const valid = parameters.filter(
    ([name, text]) => Object.hasOwn(DEFAULTS, name) && VALIDATORS[name]?.(text) !== false,
  );
  return { ...DEFAULTS, ...Object.fromEntries(valid) };
}

/** @param {string} text */
function isFilterList(text) {
  try {
    /** @type {unknown[][]} */
    const filters = JSON.parse(text);
    return filters.every((pair) => pair.length === 2 && pair.every((part) => typeof part === "string"));
  } catch {
    return false;
  }
}

/**
 * @param {View} view
 * @returns {[string, string][]}
 */
export function getFilters({ filters }) {
  return JSON.parse(filters || "[]");
}

/** @param {View} view */
export function isLiveView({ at, period }) {
  return at === "" && period === "";
}

/**
 * Returns the fragment of the current view with changes.
 * @param {Partial<View>} changes
 */
export function createViewUrl(changes) {
  const entries = /** @type {[keyof View, string][]} */ (Object.entries({ ...getView(), ...changes }));
  return `#${new URLSearchParams(entries.filter(([name, text]) => text !== DEFAULTS[name]))}`;
}

/** @param {Partial<View>} changes */
export function openView(changes) {
  location.hash = createViewUrl(changes);
}

/**
 * Changes the view without an entry in the browser's history.
 * @param {Partial<View>} changes
 */
export function replaceView(changes) {
  location.replace(createViewUrl(changes));
}
