// @ts-check
// One lookup's answer: its pages, its total and its download, all at the instant of the first page.
import { call, fetchFile, fetchPage, tablePath, unwrapped } from "./api.js";
import { button, count, element, grid, note, plural, problem } from "./view.js";

/**
 * @typedef {{name: string, plan_instant: number, columns: string[], layout: string}} Choice
 * @typedef {{table: {name: string, id: string}, index: Choice, kind: string, values: string[]}} Question
 * @typedef {Record<string, string | null | {json: string}>} Row
 * @typedef {{instant: number, columns: {name: string}[], rows: Row[], next?: string}} Page
 */

const PAGE_ROWS = 100;
const DOWNLOADS = [
  { label: "Download CSV", ending: "csv", mediaType: "text/csv" },
  { label: "Download Parquet", ending: "parquet", mediaType: "application/vnd.apache.parquet" },
];
const BLOB_LIFETIME_MS = 60_000;

/**
 * A name may have passed to another table or index since the page last looked, but it never passes back.
 * @template T
 * @param {Question} question
 * @param {object} options
 * @param {(path: string, body: object) => Promise<T>} fetchReply
 * @returns {Promise<T>}
 */
async function lookUp({ table, index, kind, values }, options, fetchReply) {
  const path = tablePath(table.name);
  const reply = await fetchReply(`${path}/indexes/${encodeURIComponent(index.name)}/lookup`, { [kind]: values, ...options });
  /** @type {{id: string, indexes: Choice[]}} */
  const now = await call(path);
  if (now.id !== table.id || !now.indexes.some((each) => each.plan_instant === index.plan_instant)) {
    throw new Error("The table or its index was dropped in the meantime. Ask again.");
  }
  return reply;
}

/** @type {(text: string) => HTMLElement} */
const quiet = (text) => element("span", { class: "quiet" }, text);

/**
 * @param {Row[string]} value
 * @returns {Node | string}
 */
function cell(value) {
  if (typeof value !== "string") {
    return value?.json ?? quiet("null");
  }
  return value === "" || value !== value.trim() ? element("span", {}, quiet("“"), value, quiet("”")) : value;
}

/**
 * A row from top to bottom, so that no column is out of sight.
 * @param {string[]} names
 * @param {Row} row
 * @returns {HTMLElement}
 */
function record(names, row) {
  const fields = names.map((name) => element("div", {}, element("dt", {}, name), element("dd", {}, cell(row[name]))));
  return element("dl", { class: "record" }, ...fields);
}

/**
 * @param {Page} page
 * @returns {HTMLElement[]}
 */
function rowsOf(page) {
  const names = page.columns.map(({ name }) => name);
  if (page.rows.length === 1) {
    return [record(names, page.rows[0])];
  }
  const opened = element("div", {});
  /** @type {(row: Row) => void} */
  const open = (row) => {
    opened.replaceChildren(record(names, row));
    opened.scrollIntoView({ block: "nearest" });
  };
  const lines = page.rows.map((row) => [
    button(`All ${plural(names.length, "column")}`, () => open(row)),
    ...names.map((name) => cell(row[name])),
  ]);
  return [element("div", { class: "scroll" }, grid(["", ...names], lines, "No more rows.")), opened];
}

/**
 * A checksum stands for the values, which may be personal or unfit for a name.
 * @param {Question} question
 * @param {number} at
 * @returns {string}
 */
function fileName({ table, index, kind, values }, at) {
  const asked = new TextEncoder().encode(JSON.stringify([table.id, index.plan_instant, kind, values]));
  const checksum = asked.reduce((sum, byte) => Math.imul(sum ^ byte, 0x01000193) >>> 0, 0x811c9dc5);
  return `${table.name}-${index.name.slice(0, 64)}-${at}-${checksum.toString(36)}`;
}

/**
 * @param {Question} question
 * @param {number} at
 * @param {HTMLElement} failure
 * @returns {HTMLElement[]}
 */
function downloads(question, at, failure) {
  return DOWNLOADS.map(({ label, ending, mediaType }) =>
    button(label, async () => {
      failure.replaceChildren();
      try {
        const url = URL.createObjectURL(await lookUp(question, { at }, (path, body) => fetchFile(path, body, mediaType)));
        element("a", { href: url, download: `${fileName(question, at)}.${ending}` }).click();
        setTimeout(() => URL.revokeObjectURL(url), BLOB_LIFETIME_MS);
      } catch (error) {
        failure.replaceChildren(problem(`Nothing was saved: ${/** @type {Error} */ (error).message}`));
      }
    }),
  );
}

/**
 * @param {Question} question
 * @param {Page} first
 * @returns {HTMLElement}
 */
function pager(question, first) {
  const pages = [first];
  const [position, total, controls, failure, rows] = ["span", "span", "span", "div", "div"].map((tag) => element(tag, {}));
  let shown = 0;
  const hasPrevious = () => shown > 0;
  const hasNext = () => Boolean(pages[shown].next);
  // Both keep their places, so that a second click means the same as the first.
  const previous = button("Previous", () => turnTo(shown - 1), hasPrevious);
  const next = button("Next", () => turnTo(shown + 1), hasNext);
  controls.append(...(first.next ? [previous, next] : []));
  /** @param {number} number */
  async function turnTo(number) {
    try {
      pages[number] ??= await lookUp(question, { limit: PAGE_ROWS, after: pages[number - 1].next }, fetchPage);
    } catch (error) {
      failure.replaceChildren(problem(/** @type {Error} */ (error).message));
      return;
    }
    const page = pages[number];
    const before = pages.slice(0, number).reduce((sum, each) => sum + each.rows.length, 0);
    position.textContent = first.next ? `${count(before + 1)} to ${count(before + page.rows.length)} of ` : "";
    shown = number;
    previous.ariaDisabled = String(!hasPrevious());
    next.ariaDisabled = String(!hasNext());
    failure.replaceChildren();
    rows.replaceChildren(...rowsOf(page));
  }
  total.textContent = first.next ? "… rows" : plural(first.rows.length, "row");
  if (first.next) {
    lookUp(question, { at: first.instant, count: true }, fetchPage).then(
      (answer) => (total.textContent = plural(answer.count, "row")),
      (error) => (total.textContent = `an unknown number of rows (${error.message})`),
    );
  }
  turnTo(0);
  const summary = element("span", {}, position, total, ` at instant ${count(first.instant)}`);
  const bar = element("div", { class: "bar" }, controls, summary, ...downloads(question, first.instant, failure));
  return element("div", {}, bar, failure, rows);
}

/**
 * @param {Question} question
 * @param {(values: string[]) => void} askAgain
 * @returns {HTMLElement}
 */
function caption({ index, kind, values }, askAgain) {
  const conditions = index.columns.map((name, i) =>
    i < values.length ? `${name} ${kind === "prefix" && i === values.length - 1 ? "starts with" : "equals"} “${values[i]}”` : `${name} is anything`,
  );
  const next = index.columns[values.length];
  const narrower = next !== undefined && kind === "equals" ? [button(`Find where ${next} is empty text`, () => askAgain([...values, ""]))] : [];
  return element("p", { class: "caption" }, `In ${index.name}, ${conditions.join(" and ")}. `, ...narrower);
}

/**
 * Values are looked up exactly as typed, since stored ones may have spaces too.
 * @param {Question} question
 * @param {(values: string[]) => void} askAgain
 * @returns {Promise<HTMLElement[]>}
 */
export async function answerTo(question, askAgain) {
  const cleaned = question.values.map(unwrapped);
  const hint = cleaned.some((value, i) => value !== question.values[i])
    ? [element("p", {}, "What you typed has a space, a quote or an invisible character at one end. ", button("Find without it", () => askAgain(cleaned)))]
    : [];
  const heading = [caption(question, askAgain), ...hint];
  try {
    /** @type {Page} */
    const first = await lookUp(question, { limit: PAGE_ROWS }, fetchPage);
    return [...heading, first.rows.length > 0 ? pager(question, first) : note(`Nothing matches at instant ${count(first.instant)}.`)];
  } catch (error) {
    return [...heading, problem(/** @type {Error} */ (error).message)];
  }
}
