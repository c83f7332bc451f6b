// @ts-check
import { Unauthorized, call, tablePath, useToken } from "./api.js";
import { offerIndexes } from "./lookup.js";
import { plot } from "./plot.js";
import { byId, bytes, clock, count, element, grid, millis, show } from "./view.js";

/**
 * @typedef {{name: string, columns: string[], layout: string, state: string, phase: string, reason: string | null,
 *   rows_done: number, rows_total: number, debt_files: number, runs: number, bytes: number, pinned_bytes: number,
 *   lock_ms: {plan: number | null, final: number | null}}} Index
 * @typedef {{name: string, key: string[], instant: number, oldest_instant: number, files: number, stored_rows: number,
 *   bytes: number, retained_bytes: number, unsettled_keys: number, sequencer: string | null, indexes: Index[]}} Table
 * @typedef {{instant: number, time: string, kind: string, detail: string, rows: number}} TimelineEvent
 * @typedef {{name: string, role: string, url?: string, up: boolean, set_aside?: string | null}} Member
 */

const REFRESH_MS = 1000;
const EVENTS_SHOWN = 10;

/** @param {Table} table */
function showFacts(table) {
  const facts = {
    Key: table.key.join(", ") || "none",
    "Stored rows": count(table.stored_rows),
    Files: count(table.files),
    Size: bytes(table.bytes),
    "Kept for older instants": bytes(table.retained_bytes),
    "Unsettled keys": count(table.unsettled_keys),
    Instants: `${count(table.oldest_instant)} to ${count(table.instant)}`,
  };
  show("facts", ...Object.entries(facts).map(([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value))));
}

/**
 * @param {Index} index
 * @returns {Node | string}
 */
function progress(index) {
  if (index.state === "failed") {
    return element("span", { class: "failed" }, index.reason ?? "");
  }
  const done = index.rows_total === 0 ? 1 : index.rows_done / index.rows_total;
  const rows = `${count(index.rows_done)} of ${count(index.rows_total)} rows`;
  return element("span", {}, element("progress", { value: done }), rows);
}

/** @param {Index[]} indexes */
function showIndexes(indexes) {
  const rows = indexes.map((index) => [
    index.name,
    `${index.columns.join(", ")} (${index.layout})`,
    element("span", { class: index.state }, index.state === "building" ? `building: ${index.phase}` : index.state),
    progress(index),
    `${count(index.debt_files)} files`,
    bytes(index.pinned_bytes),
    `${bytes(index.bytes)} in ${count(index.runs)} runs`,
    `${millis(index.lock_ms.plan)}, ${millis(index.lock_ms.final)}`,
  ]);
  const headings = ["Name", "On", "State", "Backfill", "Debt", "Pinned", "Size", "Lock: plan, final"];
  show("indexes", grid(headings, rows, "This table has no index."));
}

/** @param {import("./plot.js").Latency} latency */
function showLatency(latency) {
  /** @type {(summary: import("./plot.js").Summary) => string} */
  const p99 = (summary) => `${millis(summary.p99_ms)} (commits: ${count(summary.commits)})`;
  const rows = latency.builds.map((build) => [build.index, p99(build.before), p99(build.during)]);
  show("plot", plot(latency));
  show("latency", grid(["Build", "p99 before", "p99 during"], rows, ""));
}

/** @param {TimelineEvent[]} events */
function showTimeline(events) {
  const rows = events
    .reverse()
    .map((event) => [count(event.instant), clock(event.time), event.kind, event.rows ? count(event.rows) : "", event.detail]);
  show("timeline", grid(["Instant", "Time", "Kind", "Rows", "Detail"], rows, "Nothing has happened lately."));
}

/**
 * @param {string} name
 * @returns {Promise<Table>}
 */
async function showTable(name) {
  const path = tablePath(name);
  /** @type {[Table, {events: TimelineEvent[]}, import("./plot.js").Latency]} */
  const [table, timeline, latency] = await Promise.all([
    call(path),
    call(`${path}/timeline?limit=${EVENTS_SHOWN}`),
    call(`${path}/commit-latency`),
  ]);
  showFacts(table);
  showIndexes(table.indexes);
  showLatency(latency);
  showTimeline(timeline.events);
  offerIndexes(name, table.indexes.filter((index) => index.state === "ready"));
  return table;
}

async function showCluster() {
  /** @type {[{tables: string[]}, {nodes: Member[]}]} */
  const [{ tables }, { nodes }] = await Promise.all([call("v1/tables"), call("v1/nodes")]);
  const chosen = tables.find((name) => `#${name}` === location.hash) ?? tables[0];
  show("tables", ...tables.map((name) => element("a", { href: `#${name}`, ...(name === chosen && { "aria-current": "page" }) }, name)));
  const table = chosen ? await showTable(chosen) : undefined;
  const rows = nodes.map((node) => [
    node.name,
    node.url && node.url === table?.sequencer ? "server, sequencer" : node.role,
    node.set_aside
      ? element("span", { class: "failed" }, `set aside: ${node.set_aside}`)
      : element("span", { class: node.up ? "ready" : "failed" }, node.up ? "up" : "not answering"),
  ]);
  show("nodes", grid(["Name", "Role", "State"], rows, "None are known."));
  byId("no-worker").hidden = nodes.some((node) => node.role === "worker");
  byId("empty").hidden = table !== undefined;
  byId("table").hidden = table === undefined;
  byId("cluster").hidden = false;
}

/** @returns {Promise<boolean>} whether to go on refreshing */
async function refresh() {
  try {
    await showCluster();
    byId("problem").hidden = byId("sign-in").hidden = true;
    return true;
  } catch (error) {
    const locked = error instanceof Unauthorized;
    const message = /** @type {Error} */ (error).message;
    show("problem", locked ? message : `Cannot refresh, so what you see may be old: ${message}`);
    byId("problem").hidden = locked && byId("sign-in").hidden;
    byId("sign-in").hidden = !locked;
    return !locked;
  }
}

async function keepFresh() {
  while (document.hidden || (await refresh())) {
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
  }
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(/** @type {HTMLInputElement} */ (byId("token")).value.trim());
  keepFresh();
});
window.addEventListener("hashchange", refresh);
keepFresh();
