// @ts-check
import { answerTo } from "./answer.js";
import { tablePath } from "./api.js";
import { byId, element, note, show } from "./view.js";

/** @typedef {{name: string, columns: string[], layout: string}} Choice */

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

/** @type {() => HTMLInputElement[]} */
const inputs = () => [...byId("lookup-values").querySelectorAll("input")];

async function ask() {
  const values = inputs().map((input) => input.value);
  while (values.length > 1 && values.at(-1) === "") {
    values.pop();
  }
  const path = `${tablePath(table)}/indexes/${encodeURIComponent(indexBox.value)}/lookup`;
  const question = ++questions;
  show("answer", note("Looking…"));
  const content = await answerTo({ path, kind: kindBox.value, values, fileName: table }, (cleaned) => {
    cleaned.forEach((value, i) => (inputs()[i].value = value));
    ask();
  });
  if (question === questions) {
    byId("answer").replaceChildren(...content);
  }
}

indexBox.addEventListener("change", showInputs);
byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  ask();
});
