// @ts-check
import { call, tablePath } from "./api.js";
import { byId, count, element, grid, note, show } from "./view.js";

/** @typedef {{name: string, columns: string[], layout: string}} Choice */

const MOST_ROWS = 100;
const indexBox = /** @type {HTMLSelectElement} */ (byId("lookup-index"));
const kindBox = /** @type {HTMLSelectElement} */ (byId("lookup-kind"));

let table = "";
/** @type {Choice[]} */
let choices = [];
/** Only the latest question may show its answer. */
let questions = 0;

/**
 * @param {string} tableName
 * @param {Choice[]} readyIndexes
 */
export function offerIndexes(tableName, readyIndexes) {
  if (tableName !== table) {
    questions++;
    show("answer");
  }
  table = tableName;
  choices = readyIndexes;
  const chosen = indexBox.value;
  show("lookup-index", ...choices.map(({ name }) => element("option", { value: name }, name)));
  if (choices.some(({ name }) => name === chosen)) {
    indexBox.value = chosen;
  }
  showInputs();
}

function showInputs() {
  const index = choices.find(({ name }) => name === indexBox.value);
  show("lookup-values", ...(index?.columns ?? []).map((name) => element("input", { placeholder: name, "aria-label": name })));
  kindBox.options[1].disabled = index?.layout !== "sorted";
  if (kindBox.options[1].disabled) {
    kindBox.value = "equals";
  }
}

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

/** @returns {Promise<HTMLElement[]>} */
async function ask() {
  const values = [...byId("lookup-values").querySelectorAll("input")].map((input) => input.value);
  while (kindBox.value === "prefix" && values.length > 1 && values.at(-1) === "") {
    values.pop();
  }
  const path = `${tablePath(table)}/indexes/${encodeURIComponent(indexBox.value)}/lookup`;
  /** @type {{instant: number, columns: {name: string}[], rows: Record<string, unknown>[], next?: string}} */
  const answer = await call(path, { [kindBox.value]: values, limit: MOST_ROWS });
  const names = answer.columns.map(({ name }) => name);
  const rows = answer.rows.map((row) => names.map((name) => cell(row[name])));
  const found = `${answer.next ? "The first " : ""}${count(rows.length)} ${rows.length === 1 ? "row" : "rows"}`;
  return [note(`${found} at instant ${answer.instant}`), grid(names, rows, "Nothing matches.")];
}

indexBox.addEventListener("change", showInputs);
byId("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  const question = ++questions;
  show("answer", note("Looking…"));
  const content = await ask().catch((error) => [element("p", { class: "problem" }, error.message)]);
  if (question === questions) {
    show("answer", ...content);
  }
});
