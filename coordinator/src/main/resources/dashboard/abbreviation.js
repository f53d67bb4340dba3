/** @file Shortens keys to a column's width so that they remain distinguishable. */

/** Up to 12 letters and digits, with the separator before them. */
const TOKEN_PATTERN = /[^\p{L}\p{N}]?[\p{L}\p{N}]{1,12}|[^]/gu;
const WIDE_CHARACTER_PATTERN = /[\u{1100}-\u{10FFFF}]/gu;

/** @typedef {Map<string, TokenTree>} TokenTree by the next token */

/**
 * Replaces tokens of each long text with "…", from its middle outwards. It keeps each token at which the text departs
 * from another one.
 * @param {string[]} texts
 * @param {number} columnCount the available width in monospaced characters
 */
export function abbreviateTexts(texts, columnCount) {
  if (texts.every((text) => countColumns(text) <= columnCount)) return texts;
  /** @type {TokenTree} */
  const root = new Map();
  const paths = texts.map((text) => {
    let node = root;
    return [...(text.match(TOKEN_PATTERN) ?? []), ""].map((token) => {
      const siblings = node;
      node = siblings.get(token) ?? new Map();
      siblings.set(token, node);
      return { token, siblings };
    });
  });
  return paths.map((path) => {
    const tokens = path.map(({ token }) => token);
    const middleIndex = (tokens.length - 2) / 2;
    const removableIndexes = [...path.keys()]
      .filter((index) => path[index].siblings.size === 1 && tokens[index] !== "")
      .sort((a, b) => Math.abs(a - middleIndex) - Math.abs(b - middleIndex));
    const removed = new Set();
    let width = countColumns(tokens.join(""));
    for (const index of removableIndexes) {
      if (width <= columnCount) break;
      // Adjacent removed tokens share one ellipsis.
      width += 1 - countColumns(tokens[index]) - Number(removed.has(index - 1)) - Number(removed.has(index + 1));
      removed.add(index);
    }
    return tokens.map((token, index) => (!removed.has(index) ? token : removed.has(index - 1) ? "" : "…")).join("");
  });
}

/** @param {string} text */
function countColumns(text) {
  return text.replace(WIDE_CHARACTER_PATTERN, "..").length;
}
