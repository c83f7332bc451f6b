// @ts-check

/** The token lasts as long as the tab, and is never put in a URL or a cookie. */
const TOKEN_KEY = "tidemark-token";
const TIMEOUT_MS = 30_000;
/** What chat programs and word processors leave around a pasted value. */
const WRAPPING = /^[\s\p{Cf}‘’“”«»]+|[\s\p{Cf}‘’“”«»]+$/gu;

export class Unauthorized extends Error {}
export class NotFound extends Error {}

/** @type {(pasted: string) => string} */
export const unwrapped = (pasted) => pasted.replace(WRAPPING, "");

/**
 * Throws for a token that no header can carry.
 * @param {string} pasted
 */
export function useToken(pasted) {
  const token = unwrapped(pasted);
  const odd = /[^!-~]/u.exec(token);
  if (odd || token === "") {
    throw new Error(`A token is one word of plain ASCII characters${odd ? `, and this one has “${odd[0]}” in it` : ""}.`);
  }
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function forgetToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** @type {() => boolean} */
export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

/**
 * Keeps the digits of a long that a JavaScript number would round.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 * @returns {unknown}
 */
function exact(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;
}

/**
 * @param {string} path
 * @param {object | undefined} body
 * @param {string} accept
 * @param {AbortSignal} [signal]
 * @returns {Promise<Response>}
 */
async function send(path, body, accept, signal) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { Accept: accept, ...(token && { Authorization: `Bearer ${token}` }) },
    body: body && JSON.stringify(body),
    signal,
  });
  if (response.ok) {
    return response;
  }
  // A proxy's own error is a page of its own.
  const reply = await response.json().catch(() => ({}));
  const message = reply.message ?? `A proxy answered with status ${response.status}`;
  throw new (response.status === 401 ? Unauthorized : reply.error === "not_found" ? NotFound : Error)(message);
}

/**
 * Gets a path, or posts to it if there is a body. A lookup may take as long as it needs.
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function call(path, body) {
  const response = await send(path, body, "application/json", body ? undefined : AbortSignal.timeout(TIMEOUT_MS));
  return JSON.parse(await response.text(), exact);
}

/**
 * Fails if the reply is cut short, so that no partial file is saved.
 * @param {string} path
 * @param {object} body
 * @param {string} mediaType
 * @returns {Promise<Blob>}
 */
export async function fetchFile(path, body, mediaType) {
  return (await send(path, body, mediaType)).blob();
}

/**
 * @param {string} table
 * @returns {string}
 */
export function tablePath(table) {
  return `v1/tables/${encodeURIComponent(table)}`;
}
