// @ts-check
import { showIndexes } from "./indexes.js";
import { offerIndexes } from "./lookup.js";
import { plot } from "./plot.js";
import { bytes, clock, count, element, grid, millis, moment, note, problem, show, span } from "./view.js";

/**
 * @typedef {{time: string, from: string, to: string | null, handed_over: boolean}} Takeover
 * @typedef {{catalog?: string, source?: string, delta?: string, lag_seconds: number | null, problem: string | null}} Source
 * @typedef {{name: string, id: string, key: string[], instant: number, oldest_instant: number, files: number, stored_rows: number,
 *   bytes: number, retained_bytes: number, unsettled_keys: number, sequencer: string | null, feature_level: number,
 *   last_takeover: Takeover | null, follows?: Source | null, indexes: import("./indexes.js").Index[]}} Table
 * @typedef {{instant: number, time: string, kind: string, detail: string, rows: number, caller: string | null}} TimelineEvent
 */

/** @param {Table} table */
function showFacts(table) {
  const source = table.follows;
  const facts = {
    ...(source && {
      Follows: source.delta ?? `${source.catalog}.${source.source}`,
      "Behind its source": source.lag_seconds === null ? "unknown" : span(source.lag_seconds),
    }),
    Key: table.key.join(", ") || "none",
    "Stored rows": count(table.stored_rows),
    Files: count(table.files),
    Size: bytes(table.bytes),
    "Kept for older instants": bytes(table.retained_bytes),
    "Unsettled keys": count(table.unsettled_keys),
    Instants: `${count(table.oldest_instant)} to ${count(table.instant)}`,
    "Feature level": count(table.feature_level),
  };
  show("facts", ...Object.entries(facts).map(([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value))));
  show("source-problem", ...(source?.problem ? [problem(source.problem)] : []));
}

/** @param {Table} table */
function showTakeover({ last_takeover: last, sequencer }) {
  const now = sequencer ? "" : " The table has no sequencer, and gets one when it needs one.";
  const why = last?.handed_over ? "handed the table over" : "fell silent";
  const then = last?.to ? `, and ${last.to} took over` : "";
  show("takeover", note((last ? `Last takeover: ${moment(last.time)}. ${last.from} ${why}${then}.` : "No takeover so far.") + now));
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
    .toReversed()
    .map((event) => [count(event.instant), clock(event.time), event.kind, event.caller ?? "", event.rows ? count(event.rows) : "", event.detail]);
  show("timeline", grid(["Instant", "Time", "Kind", "Caller", "Rows", "Detail"], rows, "Nothing has happened lately."));
}

/**
 * @param {Table} table
 * @param {TimelineEvent[]} events
 * @param {import("./plot.js").Latency} latency
 * @param {import("./indexes.js").Use} [use]
 */
export function showTable(table, events, latency, use) {
  showFacts(table);
  showTakeover(table);
  showIndexes(table.name, table.indexes, latency.now_ms, use);
  showLatency(latency);
  showTimeline(events);
  offerIndexes(table, table.indexes.filter((index) => index.state === "ready"));
}
