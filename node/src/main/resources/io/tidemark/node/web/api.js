// @ts-check

/** The token lasts as long as the tab, and is never put in a URL or a cookie. */
const TOKEN_KEY = "tidemark-token";
const TIMEOUT_MS = 30_000;
/** What chat programs and word processors leave around a pasted value. */
const WRAPPING = /^[\s\p{Cf}‘’“”«»]+|[\s\p{Cf}‘’“”«»]+$/gu;
const JSON_TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]:,]/g;
/** Within the reply, its rows and one row. */
const CELL_DEPTH = 3;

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
 * Parses a page of rows, in which each value but text and null becomes `{json}` with the server's own spelling.
 * JavaScript would round a long, show -0.0 as 0, and reorder a map's keys.
 * @param {string} text
 * @returns {any}
 */
function parsePage(text) {
  const pieces = [];
  let [depth, copied, start, section, previous] = [0, 0, 0, "", ""];
  for (const { 0: token, index } of text.matchAll(JSON_TOKEN)) {
    if (depth === 1 && token === ":") {
      section = previous;
    } else if (depth === CELL_DEPTH && section === '"rows"' && token === ":") {
      start = index + 1;
    } else if (depth === CELL_DEPTH && start > copied && (token === "," || token === "}")) {
      const json = text.slice(start, index).trim();
      pieces.push(text.slice(copied, start), json === "null" || json.startsWith('"') ? json : JSON.stringify({ json }));
      copied = index;
    }
    depth += token === "{" || token === "[" ? 1 : token === "}" || token === "]" ? -1 : 0;
    previous = token;
  }
  return JSON.parse(pieces.join("") + text.slice(copied));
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
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function call(path) {
  return (await send(path, undefined, "application/json", AbortSignal.timeout(TIMEOUT_MS))).json();
}

/**
 * A lookup may take as long as it needs.
 * @param {string} path
 * @param {object} body
 * @returns {Promise<any>}
 */
export async function fetchPage(path, body) {
  return parsePage(await (await send(path, body, "application/json")).text());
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
