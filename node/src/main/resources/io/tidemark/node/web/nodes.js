// @ts-check
import { byId, element, grid, moment, show } from "./view.js";

/**
 * @typedef {{name: string, role: string, url?: string, up?: boolean, set_aside?: string | null, release?: string,
 *   feature_level?: number, first_heard?: string, last_heard?: string}} Member
 * @typedef {{nodes: Member[], gone: Member[]}} Members
 */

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
  show("nodes", grid(["Name", "Role", "Release", "State"], present, "None are known."));
  show("gone", grid(["Name", "Role", "Release", "Last heard"], silent, "None in the last day, since this server started."));
  byId("no-worker").hidden = nodes.some((node) => node.role === "worker");
  byId("cluster").hidden = false;
}
