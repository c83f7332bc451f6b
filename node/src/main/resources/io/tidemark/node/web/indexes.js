// @ts-check
import { bytes, count, element, grid, millis, moment, plural, show, span } from "./view.js";

/**
 * @typedef {{name: string, columns: string[], include?: string[], layout: string, state: string, phase: string, reason: string | null,
 *   rows_done: number, rows_merged: number, rows_total: number, plan_instant: number, plan_time: string, max_rows_per_second: number | null,
 *   debt_files: number, runs: number, bytes: number, pinned_bytes: number, lock_ms: {plan: number | null, final: number | null}}} Index
 * @typedef {{since_ms: number, indexes: {name: string, lookups: number, plans: number, last_ms: number | null}[]}} Use
 * @typedef {{sorted: number, merged: number, ofMerging?: boolean, atBest?: boolean, seen?: Rates}} Rates
 * @typedef {{time: number, sorted: number, merged: number, limit: number | null}} Reading
 */

/** A guess at what merging a row costs, next to sorting it. It only shapes the estimate. */
const MERGE_COST = 1 / 3;
/** A build this near its limit is held back by it. */
const NEAR_LIMIT = 0.7;
/** What a limit charges for merging. */
const LIMITED_MERGE_COST = 0.05;
const RATE_WINDOW_MS = 120_000;
const STEPS_FOR_A_RATE = 3;
/** A limited build advances in bursts, so its pace shows only after this long. */
const LIMITED_WATCH_MS = 60_000;

/** @type {Map<string, Reading[]>} */
const readings = new Map();
/** @type {Set<string>} the builds whose limit has changed, so that their pace since the plan says nothing */
const relimited = new Set();

/**
 * Rows a second: lately, once the page has seen the build advance, and until then since its plan. Never above its limit,
 * which stands in for a lower rate that has not been watched for long.
 * @param {string} table
 * @param {Index} index
 * @param {number} now by the server's clock
 * @returns {Rates}
 */
function ratesOf(table, index, now) {
  const key = `${table} ${index.name} ${index.plan_time}`;
  const latest = { time: now, sorted: index.rows_done, merged: index.rows_merged, limit: index.max_rows_per_second };
  const steps = (readings.get(key) ?? []).filter((step) => step.limit === latest.limit);
  if (steps.length === 0 && readings.has(key)) {
    relimited.add(key);
  }
  readings.set(key, steps);
  if (steps.at(-1)?.sorted !== latest.sorted || steps.at(-1)?.merged !== latest.merged) {
    steps.push(latest);
  }
  while (steps.length > STEPS_FOR_A_RATE && now - steps[0].time > RATE_WINDOW_MS) {
    steps.shift();
  }
  const from = steps.length < STEPS_FOR_A_RATE ? { time: Date.parse(index.plan_time), sorted: 0, merged: 0 } : steps[0];
  const seconds = Math.max(1, now - from.time) / 1000;
  const sorted = Math.min((latest.sorted - from.sorted) / seconds, latest.limit ?? Infinity);
  const seen = { sorted, merged: (latest.merged - from.merged) / seconds };
  const watched = steps.length >= STEPS_FOR_A_RATE;
  const merges = steps.filter((step) => step.sorted === index.rows_total && step.merged > 0);
  if (merges.length > 1) {
    const merged = (latest.merged - merges[0].merged) / (Math.max(1, now - merges[0].time) / 1000);
    return { sorted: 0, merged, ofMerging: true };
  }
  if (latest.limit && sorted < NEAR_LIMIT * latest.limit && !(watched && steps[steps.length - 1].time - from.time >= LIMITED_WATCH_MS)) {
    return { sorted: latest.limit, merged: 0, atBest: true, seen: watched ? seen : undefined };
  }
  return !latest.limit && !watched && relimited.has(key) ? { sorted: 0, merged: 0 } : seen;
}

/**
 * @param {Index} index
 * @param {Rates} rates
 * @returns {string}
 */
function estimate(index, rates) {
  const unsorted = index.rows_total - index.rows_done;
  const limited = rates.atBest || rates.sorted >= NEAR_LIMIT * (index.max_rows_per_second ?? Infinity);
  const cost = limited ? LIMITED_MERGE_COST : MERGE_COST;
  const seconds = (unsorted + cost * (index.rows_total - index.rows_merged)) / (rates.sorted + cost * rates.merged);
  // A rate over both phases is that of neither.
  const rate = unsorted > 0 ? rates.sorted : rates.ofMerging ? rates.merged : 0;
  const pace = rate > 0 ? `, at ${count(Math.round(rate))} rows a second` : "";
  if (rates.atBest) {
    const lately = rates.seen && estimate(index, rates.seen);
    return lately ? `${lately} so far, or ${span(seconds)} at its limit` : seconds > 0 ? `at least ${span(seconds)} left` : "";
  }
  return seconds > 0 && seconds < Infinity ? `about ${span(seconds)} left${pace}` : "";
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
  const merging = index.rows_done === index.rows_total;
  const done = merging ? index.rows_merged : index.rows_done;
  const rows = `${count(done)} of ${count(index.rows_total)} rows ${merging ? "merged" : "sorted"}`;
  const pace = index.phase === "waiting for a worker" ? "" : estimate(index, ratesOf(table, index, now));
  const limit = index.max_rows_per_second ? `limited to ${plural(index.max_rows_per_second, "row")} a second` : "";
  const bar = element("progress", { value: Math.min(done / Math.max(1, index.rows_total), 0.99) });
  return element("span", {}, bar, rows, ...[pace, limit, index.reason ?? ""].map((line) => element("div", { class: "quiet" }, line)));
}

/**
 * @param {Index} index
 * @param {Use | undefined} use
 * @returns {string}
 */
function usage(index, use) {
  const counts = use?.indexes.find(({ name }) => name === index.name);
  if (!use || !counts || index.state !== "ready") {
    return "";
  }
  return counts.last_ms === null
    ? `not since ${moment(new Date(Math.max(use.since_ms, Date.parse(index.plan_time))).toISOString())}`
    : `${plural(counts.lookups, "lookup")}, ${plural(counts.plans, "plan")}, last at ${moment(new Date(counts.last_ms).toISOString())}`;
}

/**
 * @param {string} table
 * @param {Index[]} indexes
 * @param {number} now
 * @param {Use} [use]
 */
export function showIndexes(table, indexes, now, use) {
  const rows = indexes.map((index) => [
    index.name,
    `${index.columns.join(", ")} (${index.layout}${index.include?.length ? `, includes ${index.include.join(", ")}` : ""})`,
    element("span", { class: index.state }, index.state === "building" ? `building: ${index.phase}` : index.state),
    progress(table, index, now),
    plural(index.debt_files, "file"),
    bytes(index.pinned_bytes),
    `${bytes(index.bytes)} in ${plural(index.runs, "run")}`,
    usage(index, use),
    `${millis(index.lock_ms.plan)}, ${millis(index.lock_ms.final)}`,
  ]);
  const headings = ["Name", "On", "State", "Backfill", "Debt", "Pinned", "Size", "Used", "Lock: plan, final"];
  show("indexes", grid(headings, rows, "This table has no index."));
}
