// Whether a job has kept its promise to clients, in words and in charts.

import { drawChart, linearScale, logScale } from "./chart.js";
import { byId, bytes, duration, element, milliseconds, show, time } from "./dom.js";

export const TARGET_MS = 50;
const ESTIMATE =
  "That is an estimate: it counts a failed request as 1 s, and assumes that a stalled node's usual clients " +
  "waited for that one stall. ";

/** @param {JobLatency} latency */
function verdict({ worst_read, worst_write, measured_s, over_target_s, unmeasured_s }) {
  if (measured_s === 0) return ["The cluster has no figure for clients' p99 during this job."];
  /** @type {(kind: string, window: WorstWindow | null) => string} */
  const worst = (kind, window) =>
    window ? `${kind} ${milliseconds(window.p99_us / 1000)} (until ${time(window.until).slice(11)})` : `no ${kind}`;
  const over = `It was over the target of ${TARGET_MS} ms for ${duration(over_target_s)} of ${duration(measured_s)}. `;
  return [
    `Clients' p99 in the worst ten seconds: ${worst("reads", worst_read)}, ${worst("writes", worst_write)}. `,
    element("span", { className: "muted" }, ESTIMATE),
    element("span", { className: "bad" }, over_target_s ? over : ""),
    unmeasured_s ? `The cluster has no figure for ${duration(unmeasured_s)} of the job.` : "",
  ];
}

/** @param {Timeline} timeline */
export function showTimeline(timeline) {
  show("latency", ...(timeline.job === null ? [] : verdict(timeline.latency)));
  byId("charts").hidden = timeline.samples.length === 0;
  if (timeline.samples.length === 0) return;
  drawChart("rate-chart", timeline, {
    title: "This job's sweep, all nodes",
    format: (rate) => `${bytes(rate)}/s`,
    scale: (most) => linearScale(Math.max(1e6, most)),
    series: [{ name: "rate", tone: "busy", value: (it) => (it.bytes * 1000) / Math.max(1, it.measured_ms) }],
  });
  drawChart("latency-chart", timeline, {
    title: `All clients' p99, estimated (target ${TARGET_MS} ms)`,
    format: milliseconds,
    scale: (most) => logScale(Math.max(TARGET_MS, most)),
    series: [
      { name: "reads", tone: "busy", value: (it) => it.read_p99_us && it.read_p99_us / 1000 },
      { name: "writes", tone: "warn", value: (it) => it.write_p99_us && it.write_p99_us / 1000 },
    ],
    limit: TARGET_MS,
  });
}
