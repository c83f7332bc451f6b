// @ts-check
// One lookup's answer: its pages, its total and its download, all at the instant of the first page.
import { call, fetchFile, unwrapped } from "./api.js";
import { button, count, element, grid, note, plural, problem } from "./view.js";

/** @typedef {{path: string, kind: string, values: string[], fileName: string}} Question */
/** @typedef {{instant: number, columns: {name: string}[], rows: Record<string, unknown>[], next?: string}} Page */

const PAGE_ROWS = 100;
const DOWNLOADS = [
  { label: "Download CSV", ending: "csv", mediaType: "text/csv" },
  { label: "Download Parquet", ending: "parquet", mediaType: "application/vnd.apache.parquet" },
];
const BLOB_LIFETIME_MS = 60_000;

/**
 * @param {unknown} value
 * @returns {Node | string}
 */
function cell(value) {
  if (value === null) {
    return element("span", { class: "quiet" }, "null");
  }
  return typeof value === "object" ? JSON.stringify(value) : String(value);
}

/**
 * A row from top to bottom, so that no column is out of sight.
 * @param {string[]} names
 * @param {Record<string, unknown>} row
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
  /** @type {(row: Record<string, unknown>) => void} */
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
 * @param {Question} question
 * @param {number} at
 * @param {HTMLElement} failure
 * @returns {HTMLElement[]}
 */
function downloads({ path, kind, values, fileName }, at, failure) {
  return DOWNLOADS.map(({ label, ending, mediaType }) =>
    button(label, async () => {
      failure.replaceChildren();
      try {
        const url = URL.createObjectURL(await fetchFile(path, { [kind]: values, at }, mediaType));
        element("a", { href: url, download: `${fileName}-${at}.${ending}` }).click();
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
  const { path, kind, values } = question;
  const pages = [first];
  const [position, total, controls, failure, rows] = ["span", "span", "span", "div", "div"].map((tag) => element(tag, {}));
  /** @param {number} number */
  async function turnTo(number) {
    try {
      pages[number] ??= await call(path, { [kind]: values, limit: PAGE_ROWS, after: pages[number - 1].next });
    } catch (error) {
      failure.replaceChildren(problem(/** @type {Error} */ (error).message));
      return;
    }
    const page = pages[number];
    const before = pages.slice(0, number).reduce((sum, each) => sum + each.rows.length, 0);
    position.textContent = first.next ? `${count(before + 1)} to ${count(before + page.rows.length)} of ` : "";
    controls.replaceChildren(
      ...(number > 0 ? [button("Previous", () => turnTo(number - 1))] : []),
      ...(page.next ? [button("Next", () => turnTo(number + 1))] : []),
    );
    failure.replaceChildren();
    rows.replaceChildren(...rowsOf(page));
  }
  total.textContent = first.next ? "… rows" : plural(first.rows.length, "row");
  if (first.next) {
    call(path, { [kind]: values, at: first.instant, count: true }).then(
      (answer) => (total.textContent = plural(answer.count, "row")),
      (error) => (total.textContent = `an unknown number of rows (${error.message})`),
    );
  }
  turnTo(0);
  const summary = element("span", {}, position, total, ` at instant ${count(first.instant)}`);
  const bar = element("div", { class: "bar" }, summary, controls, ...downloads(question, first.instant, failure));
  return element("div", {}, bar, failure, rows);
}

/**
 * Values are looked up exactly as typed, since stored ones may have spaces too.
 * @param {Question} question
 * @param {(values: string[]) => void} askAgain
 * @returns {Promise<HTMLElement[]>}
 */
export async function answerTo(question, askAgain) {
  const { path, kind, values } = question;
  const cleaned = values.map(unwrapped);
  const hint = cleaned.some((value, i) => value !== values[i])
    ? [element("p", {}, "What you typed has a space, a quote or an invisible character at one end. ", button("Find without it", () => askAgain(cleaned)))]
    : [];
  try {
    /** @type {Page} */
    const first = await call(path, { [kind]: values, limit: PAGE_ROWS });
    return [...hint, first.rows.length > 0 ? pager(question, first) : note(`Nothing matches at instant ${count(first.instant)}.`)];
  } catch (error) {
    return [...hint, problem(/** @type {Error} */ (error).message)];
  }
}
