/** @file The dialog that asks for the read token. */

import { getElement, setText } from "./dom.js";

const dialog = /** @type {HTMLDialogElement} */ (getElement("token-dialog"));

export function isTokenRequested() {
  return dialog.open;
}

/**
 * @param {boolean} wasRefused
 * @returns {Promise<string>}
 */
export function requestToken(wasRefused) {
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  const message = wasRefused ? "The token was refused." : "This cluster needs a token.";
  setText(getElement("token-message"), `${message} Paste its read token, which is kept for this tab only.`);
  input.value = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => (input.checkValidity() ? resolve(input.value.trim()) : dialog.showModal());
  });
}
