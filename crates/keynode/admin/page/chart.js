// A line chart of the last few minutes.

import { element, show } from "./dom.js";

export const WINDOW_MS = 300_000;
const SHORTEST_SPAN_MS = 30_000;
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [440, 150, 66, 10, 130];

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  made.append(...children);
  return made;
}

/**
 * The least round number that is at least `value`.
 * @param {number} value
 */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * ([1, 2, 4, 6, 8].find((step) => step * unit >= value) ?? 10);
}

/**
 * @param {string} id
 * @param {Sample[]} samples
 * @param {{title: string, format: (value: number) => string, leastTop: number, limit?: number}} style
 */
export function drawChart(id, samples, { title, format, leastTop, limit }) {
  const [first, last] = [samples[0], samples.at(-1)];
  if (!first || !last) return;
  const spanMs = Math.max(SHORTEST_SPAN_MS, last.timeMs - first.timeMs);
  const top = roundUp(Math.max(leastTop, ...samples.map((sample) => sample.value)));
  const x = (/** @type {number} */ timeMs) => WIDTH - ((last.timeMs - timeMs) / spanMs) * (WIDTH - LEFT);
  const y = (/** @type {number} */ value) => BOTTOM - (value / top) * (BOTTOM - TOP);
  /** @type {(value: number, kind: string) => Element} */
  const rule = (value, kind) => shape("line", { class: kind, x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) });

  const now = format(last.value);
  const svg = shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${title}: ${now}` });
  for (const value of [0, top / 2, top]) {
    const label = shape("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, format(value));
    svg.append(rule(value, "grid"), label);
  }
  if (limit) svg.append(rule(limit, "limit"));
  svg.append(
    shape("text", { x: LEFT, y: HEIGHT - 4 }, `${Math.round(spanMs / 1000)} s ago`),
    shape("text", { x: WIDTH, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
    shape("polyline", { class: "trace", points: samples.map((s) => `${x(s.timeMs)},${y(s.value)}`).join(" ") }),
  );
  show(id, element("figcaption", {}, element("span", { className: "muted" }, title), element("strong", {}, now)), svg);
}
