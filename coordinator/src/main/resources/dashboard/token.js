/** @file The dialog that asks for a token. */

import { getElement, setText } from "./dom.js";

/** @typedef {keyof typeof MESSAGES} TokenCause */

const MESSAGES = {
  missing: "This cluster needs a token. Paste its read or query token",
  refused: "The token was refused. Paste the cluster's read or query token",
  query: "Paste the cluster's query token",
};

const dialog = /** @type {HTMLDialogElement} */ (getElement("token-dialog"));

export function isTokenRequested() {
  return dialog.open;
}

/**
 * @param {TokenCause} cause
 * @returns {Promise<string>}
 */
export function requestToken(cause) {
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  setText(getElement("token-message"), `${MESSAGES[cause]}, which is kept for this tab only.`);
  input.value = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => (input.checkValidity() ? resolve(input.value.trim()) : dialog.showModal());
  });
}
