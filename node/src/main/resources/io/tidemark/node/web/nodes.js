// @ts-check
import { byId, element, grid, moment, plural, show } from "./view.js";

/**
 * @typedef {{name: string, role: string, url?: string, up?: boolean, set_aside?: string | null, release?: string,
 *   feature_level?: number, first_heard?: string, last_heard?: string}} Member
 * @typedef {{nodes: Member[], gone: Member[]}} Members
 */

const LATELY_MS = 600_000;
const HEADINGS = ["Name", "Role", "Release", "State"];

/** @type {{time: number, rows: (Node | string)[][]}} */
let shown = { time: 0, rows: [] };

/** @type {(node: Member) => string} */
const version = (node) => (node.release ? `${node.release}, level ${node.feature_level}` : "");

/**
 * @param {Member} node
 * @returns {HTMLElement}
 */
function state(node) {
  if (node.set_aside) {
    return element("span", { class: "failed" }, `set aside: ${node.set_aside}`);
  }
  const since = node.first_heard ? `, heard since ${moment(node.first_heard)}` : "";
  return node.up ? element("span", { class: "ready" }, `up${since}`) : element("span", { class: "failed" }, "not answering");
}

/**
 * @param {Members} members
 * @param {string | null | undefined} sequencer
 */
export function showNodes({ nodes, gone }, sequencer) {
  const present = nodes.map((node) => [
    node.name,
    node.url && node.url === sequencer ? "server, sequencer" : node.role,
    version(node),
    state(node),
  ]);
  const silent = gone.map((node) => [node.name, node.role, version(node), element("span", { class: "failed" }, moment(node.last_heard ?? ""))]);
  shown = { time: performance.now(), rows: present };
  show("nodes", grid(HEADINGS, present, "None are known."));
  show("gone", grid(["Name", "Role", "Release", "Last heard"], silent, "None in the last day, since this server started."));
  const lately = gone.filter((node) => Date.now() - Date.parse(node.last_heard ?? "") < LATELY_MS);
  const others = lately.length > 1 ? `, and ${plural(lately.length - 1, "other node")} in the last ten minutes` : "";
  show("lost", lately.length > 0 ? `${lately[0].name} fell silent at ${moment(lately[0].last_heard ?? "")}${others}.` : "");
  byId("lost").hidden = lately.length === 0;
  byId("no-worker").hidden = nodes.some((node) => node.role === "worker");
  byId("cluster").hidden = false;
}

/**
 * Stops calling nodes up, unless the server has said so since then.
 * @param {number} time as `performance.now` gives it
 */
export function doubtNodesUnheardSince(time) {
  if (shown.time < time) {
    show("nodes", grid(HEADINGS, shown.rows.map((row) => row.with(-1, "not known")), "None are known."));
  }
}
