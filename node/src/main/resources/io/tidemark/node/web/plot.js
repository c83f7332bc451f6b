// @ts-check
import { clock, fill, millis, note } from "./view.js";

/** @typedef {{commits: number, p99_ms: number | null}} Summary */
/** @typedef {{index: string, start_ms: number, end_ms: number, before: Summary, during: Summary}} Build */
/** @typedef {{now_ms: number, points: {time_ms: number, p99_ms: number}[], builds: Build[]}} Latency */

const WIDTH = 620;
const HEIGHT = 220;
const LEFT = 62;
const TOP = 8;
const BOTTOM = HEIGHT - 22;
const LEAST_SPAN_MS = 30_000;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 * @returns {SVGElement}
 */
function shape(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * Commit p99 over time, with each build shaded.
 * @param {Latency} latency
 * @returns {Element}
 */
export function plot({ now_ms: now, points, builds }) {
  if (points.length === 0) {
    return note("No commit has come through this server in the last ten minutes.");
  }
  const start = Math.min(points[0].time_ms, now - LEAST_SPAN_MS);
  // A logarithmic scale from 1 ms, so that one slow commit does not flatten the rest.
  const decades = Math.ceil(Math.log10(Math.max(10, ...points.map((point) => point.p99_ms))));
  /** @type {(time: number) => number} */
  const x = (time) => LEFT + ((WIDTH - LEFT) * Math.max(0, time - start)) / (now - start);
  /** @type {(value: number) => number} */
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * Math.log10(Math.max(1, value))) / decades;

  const scale = Array.from({ length: decades + 1 }, (_, power) => 10 ** power).flatMap((value) => [
    shape("line", { class: "grid", x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    shape("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, `${value} ms`),
  ]);
  const shades = builds
    .filter((build) => build.end_ms >= start)
    .flatMap((build, row) => {
      const from = x(build.start_ms);
      const width = Math.max(2, x(build.end_ms) - from);
      const late = from > WIDTH * 0.75;
      const label = { x: from + (late ? -4 : 4), y: TOP + 14 * (row + 1), "text-anchor": late ? "end" : "start" };
      return [
        shape("rect", { class: "build", x: from, y: TOP, width, height: BOTTOM - TOP }),
        shape("text", label, `build of ${build.index}`),
      ];
    });
  const dots = points.map(({ time_ms: time, p99_ms: p99 }) =>
    shape("circle", { class: "point", cx: x(time), cy: y(p99), r: 2 }, shape("title", {}, `${clock(time)}: ${millis(p99)}`)),
  );
  return shape(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Commit p99 over time" },
    ...scale,
    ...shades,
    shape("polyline", { class: "series", points: points.map((point) => `${x(point.time_ms)},${y(point.p99_ms)}`).join(" ") }),
    ...dots,
    shape("text", { x: LEFT, y: HEIGHT - 6 }, clock(start)),
    shape("text", { x: WIDTH, y: HEIGHT - 6, "text-anchor": "end" }, clock(now)),
  );
}
