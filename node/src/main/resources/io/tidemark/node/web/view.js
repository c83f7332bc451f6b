// @ts-check
// Everything on the page is built from nodes and text, never from markup, so users' values stay text.

/** @typedef {Node | string} Content */

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @template {Element} E
 * @param {E} target
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 * @returns {E}
 */
export function fill(target, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => target.setAttribute(name, String(value)));
  target.append(...children);
  return target;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Content} children
 * @returns {HTMLElement}
 */
export function element(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/**
 * Leaves the page alone if nothing changed, which keeps a selection or the focus across refreshes.
 * @param {string} id
 * @param {...Content} children
 */
export function show(id, ...children) {
  const target = byId(id);
  const draft = fill(/** @type {HTMLElement} */ (target.cloneNode(false)), {}, children);
  if (!draft.isEqualNode(target)) {
    target.replaceChildren(...draft.childNodes);
  }
}

/**
 * @param {string} text
 * @returns {HTMLElement}
 */
export function note(text) {
  return element("p", { class: "quiet" }, text);
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @param {string} whenEmpty
 * @returns {HTMLElement}
 */
export function grid(headings, rows, whenEmpty) {
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell, place) => element(tag, { "data-heading": headings[place] }, cell)));
  return rows.length === 0
    ? note(whenEmpty)
    : element("table", {}, line("th", headings), ...rows.map((row) => line("td", row)));
}

/** @type {(value: number) => string} */
export const count = (value) => value.toLocaleString("en");

/** @type {(value: number | null) => string} */
export const millis = (value) => (value === null ? "–" : `${value.toFixed(1)} ms`);

/** @type {(time: number | string) => string} */
export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");

/**
 * @param {number} value
 * @returns {string}
 */
export function bytes(value) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${(value / 1000 ** power).toFixed(power === 0 ? 0 : 1)} ${units[power]}`;
}

/** @type {(value: number, noun: string) => string} */
export const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @type {(text: string) => HTMLElement} */
export const problem = (text) => element("p", { class: "problem" }, text);

/**
 * With the day, unless that is today.
 * @param {string} time
 * @returns {string}
 */
export function moment(time) {
  const date = new Date(time);
  const today = date.toDateString() === new Date().toDateString();
  return today ? clock(time) : `${date.toLocaleDateString("en-GB", { dateStyle: "medium" })} ${clock(time)}`;
}

/**
 * @param {number} seconds
 * @returns {string}
 */
export function span(seconds) {
  if (seconds < 90) {
    return `${Math.ceil(seconds)} s`;
  }
  const minutes = Math.round(seconds / 60);
  return minutes < 90 ? `${minutes} min` : `${count(Math.floor(minutes / 60))} h ${minutes % 60} min`;
}

/**
 * It ignores presses until its action has ended, and while it is not `usable`. A disabled button would lose the keyboard's focus.
 * @param {string} label
 * @param {() => unknown} action
 * @param {() => boolean} usable
 * @returns {HTMLElement}
 */
export function button(label, action, usable = () => true) {
  const made = element("button", { type: "button", class: "plain" }, label);
  made.addEventListener("click", async () => {
    if (made.ariaDisabled !== "true") {
      made.ariaDisabled = "true";
      await action();
      made.ariaDisabled = String(!usable());
    }
  });
  return made;
}
