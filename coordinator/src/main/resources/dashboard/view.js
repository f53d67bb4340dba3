/** @file What the user has chosen to see. It is kept in the URL's fragment, which no server or proxy receives. */

/**
 * @typedef {object} View
 * @property {string} ranking the name, or "" for the cluster's first choice
 * @property {string} at an RFC 3339 time, or "" for the live answer
 * @property {string} key the opened key, or ""
 * @property {string} search
 */

/** @returns {View} */
export function getView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  /** @param {string} name */
  const getValue = (name) => parameters.get(name) ?? "";
  const at = Number.isNaN(Date.parse(getValue("at"))) ? "" : getValue("at");
  return { ranking: getValue("ranking"), at, key: getValue("key"), search: getValue("search") };
}

/**
 * Returns the fragment of the current view with changes.
 * @param {Partial<View>} changes
 */
export function createViewUrl(changes) {
  return `#${new URLSearchParams(Object.entries({ ...getView(), ...changes }).filter(([, value]) => value !== ""))}`;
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
