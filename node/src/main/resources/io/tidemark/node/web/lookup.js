// @ts-check
import { answerTo } from "./answer.js";
import { byId, element, note, show } from "./view.js";

/** @typedef {import("./answer.js").Choice} Choice */

const indexBox = /** @type {HTMLSelectElement} */ (byId("lookup-index"));
const kindBox = /** @type {HTMLSelectElement} */ (byId("lookup-kind"));

let table = { name: "", id: "" };
/** @type {Choice[]} */
let choices = [];
/** The table and index that the form stands for. Their names alone may pass to others. */
let subject = "";
/** Only the latest question may show its answer. */
let questions = 0;

/** @type {() => Choice | undefined} */
const chosenIndex = () => choices.find(({ name }) => name === indexBox.value);

/**
 * @param {{name: string, id: string}} shownTable
 * @param {Choice[]} readyIndexes
 */
export function offerIndexes(shownTable, readyIndexes) {
  table = shownTable;
  choices = readyIndexes;
  const chosen = indexBox.value;
  show("lookup-index", ...choices.map(({ name }) => element("option", { value: name }, name)));
  if (choices.some(({ name }) => name === chosen)) {
    indexBox.value = chosen;
  }
  showInputs();
}

export function forgetAnswer() {
  questions++;
  show("answer");
}

function showInputs() {
  const index = chosenIndex();
  const before = subject;
  subject = `${table.id} ${index?.plan_instant}`;
  if (subject !== before) {
    forgetAnswer();
  }
  show("lookup-values", ...(index?.columns ?? []).map((name) => element("input", { placeholder: name, "aria-label": name })));
  kindBox.options[1].disabled = index?.layout !== "sorted";
  if (kindBox.options[1].disabled) {
    kindBox.value = "equals";
  }
}

/** @type {() => HTMLInputElement[]} */
const inputs = () => [...byId("lookup-values").querySelectorAll("input")];

/** @param {string[]} values */
async function ask(values) {
  const index = chosenIndex();
  if (!index) {
    return;
  }
  const question = ++questions;
  show("answer", note("Looking…"));
  const content = await answerTo({ table, index, kind: kindBox.value, values }, (others) => {
    others.forEach((value, i) => (inputs()[i].value = value));
    ask(others);
  });
  if (question === questions) {
    byId("answer").replaceChildren(...content);
  }
}

indexBox.addEventListener("change", showInputs);
byId("lookup").addEventListener("input", forgetAnswer);
byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const values = inputs().map((input) => input.value);
  // A hash index needs a value for every column.
  while (chosenIndex()?.layout === "sorted" && values.length > 1 && values.at(-1) === "") {
    values.pop();
  }
  ask(values);
});
