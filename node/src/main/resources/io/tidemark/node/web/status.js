// @ts-check
import { NotFound, Unauthorized, call, forgetToken, hasToken, tablePath, useToken } from "./api.js";
import { forgetAnswer } from "./lookup.js";
import { doubtNodesUnheardSince, showNodes } from "./nodes.js";
import { showTable } from "./table.js";
import { byId, count, element, show, span } from "./view.js";

const REFRESH_MS = 1000;
const STALE_AFTER_MS = 3000;
const EVENTS_SHOWN = 10;
const TABLES_SHOWN = 12;

const filter = /** @type {HTMLInputElement} */ (byId("table-filter"));
const tokenBox = /** @type {HTMLInputElement} */ (byId("token"));

/** @type {string[]} */
let tables = [];
/** Only the latest refresh may draw. */
let refreshes = 0;
let nextRefresh = 0;

/** @type {() => string} */
const chosenTable = () => location.hash.slice(1);

function showTables() {
  const matching = tables.filter((name) => name.toLowerCase().includes(filter.value.trim().toLowerCase()));
  const shown = new Set([...matching.slice(0, TABLES_SHOWN), ...tables.filter((name) => name === chosenTable())]);
  const links = [...shown].map((name) => element("a", { href: `#${name}`, ...(name === chosenTable() && { "aria-current": "page" }) }, name));
  const hidden = matching.filter((name) => !shown.has(name)).length;
  show("tables", ...links, ...(hidden > 0 ? [element("span", { class: "quiet" }, `and ${count(hidden)} more`)] : []));
  filter.hidden = tables.length <= TABLES_SHOWN && filter.value === "";
}

/**
 * @param {string} name
 * @returns {Promise<any[] | undefined>} nothing if there is no such table
 */
async function fetchTable(name) {
  const path = tablePath(name);
  // During an upgrade, the server that gets this request may not have the route.
  const use = call(`${path}/index-use`).catch(() => undefined);
  try {
    return await Promise.all([call(path), call(`${path}/timeline?limit=${EVENTS_SHOWN}`), call(`${path}/commit-latency`), use]);
  } catch (error) {
    if (error instanceof NotFound) {
      return undefined;
    }
    throw error;
  }
}

/** @param {() => boolean} current */
async function showCluster(current) {
  const [listing, members] = await Promise.all([call("v1/tables"), call("v1/nodes")]);
  tables = listing.tables;
  // The choice goes into the address, so that a table which is made or dropped later cannot change it.
  if (chosenTable() === "" && tables.length > 0) {
    history.replaceState(null, "", `#${tables[0]}`);
  }
  showTables();
  const name = chosenTable();
  // One table that cannot be read must not hide the nodes.
  const found = await (name === "" ? Promise.resolve(undefined) : fetchTable(name)).catch((error) => {
    showNodes(members, null);
    throw error;
  });
  if (current()) {
    if (found) {
      showTable(found[0], found[1].events, found[2], found[3]);
    }
    showNodes(members, found?.[0].sequencer);
    show("missing", `There is no table “${name}”. It may have been dropped.`);
    byId("missing").hidden = name === "" || found !== undefined;
    byId("empty").hidden = tables.length > 0 || members.sees_all_tables === false;
    byId("unseen").hidden = tables.length > 0 || members.sees_all_tables !== false;
    byId("table").hidden = found === undefined;
  }
}

/** @param {string} message empty if all is well */
function showProblem(message) {
  show("problem", message);
  byId("problem").hidden = message === "";
  document.body.classList.toggle("stale", message !== "");
}

async function refresh() {
  const number = ++refreshes;
  const current = () => number === refreshes;
  const start = performance.now();
  clearTimeout(nextRefresh);
  const watch = setInterval(() => {
    const waited = performance.now() - start;
    if (current() && waited >= STALE_AFTER_MS) {
      showProblem(`The server has not answered for ${span(waited / 1000)}, so what you see is old.`);
      doubtNodesUnheardSince(start);
    }
  }, REFRESH_MS / 2);
  const error = await showCluster(current).then(() => undefined, (failure) => failure);
  clearInterval(watch);
  if (!current()) {
    return;
  }
  const locked = error instanceof Unauthorized;
  doubtNodesUnheardSince(start);
  if (locked) {
    forgetAnswer();
  }
  showProblem(!error || (locked && !hasToken()) ? "" : locked ? error.message : `Cannot refresh, so what you see may be old: ${error.message}`);
  byId("sign-in").hidden = !locked;
  byId("sign-out").hidden = locked || !hasToken();
  byId("content").hidden = byId("banners").hidden = byId("tables").hidden = locked;
  filter.hidden ||= locked;
  if (!locked && !document.hidden) {
    nextRefresh = setTimeout(refresh, REFRESH_MS);
  }
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  try {
    useToken(tokenBox.value);
    tokenBox.value = "";
    refresh();
  } catch (error) {
    showProblem(/** @type {Error} */ (error).message);
  }
});
byId("sign-out").addEventListener("click", () => {
  forgetToken();
  location.reload();
});
filter.addEventListener("input", showTables);
window.addEventListener("hashchange", () => {
  byId("table").hidden = true;
  refresh();
});
document.addEventListener("visibilitychange", () => document.hidden || refresh());
refresh();
