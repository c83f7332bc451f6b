// @ts-check
import { bytes, count, element, grid, millis, plural, show, span } from "./view.js";

/**
 * @typedef {{name: string, columns: string[], layout: string, state: string, phase: string, reason: string | null,
 *   rows_done: number, rows_merged: number, rows_total: number, plan_time: string, debt_files: number, runs: number,
 *   bytes: number, pinned_bytes: number, lock_ms: {plan: number | null, final: number | null}}} Index
 * @typedef {{time: number, done: number}} Reading
 */

/** A guess at how much of a build is merging. It only shapes the bar and the estimate. */
const MERGE_SHARE = 0.25;
const RATE_WINDOW_MS = 120_000;
const STEPS_FOR_A_RATE = 3;

/** @type {Map<string, Reading[]>} */
const readings = new Map();

/** @type {(index: Index) => number} */
const fractionDone = (index) =>
  index.rows_total === 0 ? 1 : ((1 - MERGE_SHARE) * index.rows_done + MERGE_SHARE * index.rows_merged) / index.rows_total;

/**
 * The share of a build that is done each second: lately, once the page has seen it advance, and until then since its plan.
 * @param {string} table
 * @param {Index} index
 * @param {number} now by the server's clock
 * @returns {number}
 */
function speedOf(table, index, now) {
  const key = `${table} ${index.name} ${index.plan_time}`;
  const done = fractionDone(index);
  const steps = readings.get(key) ?? [];
  readings.set(key, steps);
  if (steps.at(-1)?.done !== done) {
    steps.push({ time: now, done });
  }
  while (steps.length > STEPS_FOR_A_RATE && now - steps[0].time > RATE_WINDOW_MS) {
    steps.shift();
  }
  const from = steps.length < STEPS_FOR_A_RATE ? { time: Date.parse(index.plan_time), done: 0 } : steps[0];
  return (1000 * (done - from.done)) / Math.max(1, now - from.time);
}

/**
 * @param {string} table
 * @param {Index} index
 * @param {number} now
 * @returns {Node}
 */
function progress(table, index, now) {
  if (index.state === "failed") {
    return element("span", { class: "failed" }, index.reason ?? "");
  }
  if (index.state === "ready") {
    return element("span", {}, plural(index.rows_total, "row"));
  }
  const done = fractionDone(index);
  const speed = speedOf(table, index, now);
  const merging = index.rows_done === index.rows_total;
  const rows = `${count(merging ? index.rows_merged : index.rows_done)} of ${count(index.rows_total)} rows ${merging ? "merged" : "sorted"}`;
  const moving = speed > 0 && done < 1 && index.phase !== "waiting for a worker";
  const pace = moving ? `about ${span((1 - done) / speed)} left, at ${count(Math.round(speed * index.rows_total))} rows a second` : "";
  return element("span", {}, element("progress", { value: Math.min(done, 0.99) }), rows, element("div", { class: "quiet" }, pace));
}

/**
 * @param {string} table
 * @param {Index[]} indexes
 * @param {number} now
 */
export function showIndexes(table, indexes, now) {
  const rows = indexes.map((index) => [
    index.name,
    `${index.columns.join(", ")} (${index.layout})`,
    element("span", { class: index.state }, index.state === "building" ? `building: ${index.phase}` : index.state),
    progress(table, index, now),
    plural(index.debt_files, "file"),
    bytes(index.pinned_bytes),
    `${bytes(index.bytes)} in ${plural(index.runs, "run")}`,
    `${millis(index.lock_ms.plan)}, ${millis(index.lock_ms.final)}`,
  ]);
  const headings = ["Name", "On", "State", "Backfill", "Debt", "Pinned", "Size", "Lock: plan, final"];
  show("indexes", grid(headings, rows, "This table has no index."));
}
