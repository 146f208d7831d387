// A chart of a job's samples. The times for which the cluster has none are shaded.

import { element, show, time } from "./dom.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [440, 150, 66, 10, 130];
/** The newest sample ends up to a second before the present. */
const SHORTEST_GAP_MS = 2000;
const WIDTH_OF_A_LABEL = 56;
const DAY_MS = 86_400_000;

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

/** @type {(most: number) => Scale} */
export function linearScale(most) {
  const unit = 10 ** Math.floor(Math.log10(most));
  const top = unit * ([1, 2, 4, 6, 8].find((step) => step * unit >= most) ?? 10);
  return { ticks: [0, top / 2, top], share: (value) => value / top };
}

/**
 * From 1 upward, so that one spike does not flatten the rest.
 * @type {(most: number) => Scale}
 */
export function logScale(most) {
  const powers = Math.ceil(Math.log10(most));
  const ticks = Array.from({ length: powers + 1 }, (_, power) => 10 ** power);
  return { ticks, share: (value) => Math.log10(Math.max(1, value)) / powers };
}

/**
 * A merged sample may be measured only in part, and is then shaded less.
 * @type {(samples: Sample[], fromMs: number, untilMs: number) => {fromMs: number, untilMs: number, share: number}[]}
 */
function gaps(samples, fromMs, untilMs) {
  const found = [];
  for (const sample of samples) {
    const [from, until] = [Date.parse(sample.from), Date.parse(sample.until)];
    found.push({ fromMs, untilMs: from, share: 1 });
    found.push({ fromMs: from, untilMs: until, share: 1 - sample.measured_ms / (until - from) });
    fromMs = until;
  }
  found.push({ fromMs, untilMs, share: 1 });
  return found.filter((gap) => (gap.untilMs - gap.fromMs) * gap.share >= SHORTEST_GAP_MS);
}

/** @type {(id: string, timeline: Timeline, chart: Chart) => void} */
export function drawChart(id, { from, until, samples }, { title, format, scale, series, limit }) {
  const times = [from, until, ...samples.flatMap((it) => [it.from, it.until])].map((it) => Date.parse(it ?? ""));
  const [fromMs, untilMs] = [Math.min(...times), Math.max(...times)];
  const { ticks, share } = scale(Math.max(...series.flatMap(({ value }) => samples.map((it) => value(it) ?? 0))));
  const x = (/** @type {number} */ ms) => LEFT + ((ms - fromMs) / Math.max(1, untilMs - fromMs)) * (WIDTH - LEFT);
  const y = (/** @type {number} */ value) => BOTTOM - share(value) * (BOTTOM - TOP);
  const clock = (/** @type {number} */ ms) =>
    time(new Date(ms).toISOString()).slice(untilMs - fromMs < DAY_MS ? 11 : 0);
  /** @type {(value: number, kind: string) => Element} */
  const rule = (value, kind) => shape("line", { class: kind, x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) });
  /** @type {(text: string, x: number, y: number, anchor: string) => Element} */
  const label = (text, x, y, anchor) => shape("text", { x, y, "text-anchor": anchor }, text);
  /** @type {(kind: string, start: number, end: number, tip: string, opacity?: number) => Element} */
  const band = (kind, start, end, tip, opacity = 1) =>
    shape(
      "rect",
      { class: kind, x: x(start), width: Math.max(1, x(end) - x(start)), y: TOP, height: BOTTOM - TOP, opacity },
      shape("title", {}, `${clock(start)} to ${clock(end)}: ${tip}`),
    );

  const svg = shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title });
  for (const tick of ticks) svg.append(rule(tick, "grid"), label(format(tick), LEFT - 6, y(tick) + 4, "end"));
  if (limit) svg.append(rule(limit, "limit"));
  svg.append(label(clock(fromMs), LEFT, HEIGHT - 4, "start"), label(`${clock(untilMs)} UTC`, WIDTH, HEIGHT - 4, "end"));
  for (const { value, tone } of series) {
    const steps = samples.map((sample, index) => {
      const [level, before] = [value(sample), samples[index - 1]];
      const goesOn = before?.until === sample.from && value(before) !== null;
      const [start, end] = [x(Date.parse(sample.from)), x(Date.parse(sample.until))];
      return level === null ? "" : `${goesOn ? "L" : "M"}${start},${y(level)}H${end}`;
    });
    svg.append(shape("path", { class: `trace ${tone}`, d: steps.join("") }));
  }
  for (const sample of samples) {
    const figures = series.map(({ name, value }) => {
      const level = value(sample);
      return level === null ? `no ${name}` : `${name} ${format(level)}`;
    });
    svg.append(band("sample", Date.parse(sample.from), Date.parse(sample.until), figures.join(", ")));
  }
  for (const { fromMs: start, untilMs: end, share } of gaps(samples, fromMs, untilMs)) {
    svg.append(band("gap", start, end, share < 1 ? "no figure for part of it" : "no figure", Math.max(0.3, share)));
    if (share === 1 && x(end) - x(start) > WIDTH_OF_A_LABEL) {
      svg.append(label("no figure", x((start + end) / 2), TOP + 14, "middle"));
    }
  }
  const legend = series.map(({ name, tone }) => element("span", { className: `legend ${tone}` }, name));
  const caption = element("span", { className: "muted" }, title);
  show(id, element("figcaption", {}, caption, ...(series.length > 1 ? legend : [])), svg);
}
