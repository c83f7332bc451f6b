// @ts-check

/** The token lasts as long as the tab, and is never put in a URL or a cookie. */
const TOKEN_KEY = "tidemark-token";

export class Unauthorized extends Error {}

/** @param {string} token */
export function useToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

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
 * Gets a path, or posts to it if there is a body.
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function call(path, body) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(30_000),
  });
  const reply = JSON.parse(await response.text(), exact);
  if (!response.ok) {
    throw response.status === 401 ? new Unauthorized(reply.message) : new Error(reply.message);
  }
  return reply;
}

/**
 * @param {string} table
 * @returns {string}
 */
export function tablePath(table) {
  return `v1/tables/${encodeURIComponent(table)}`;
}
