// The nodes, with those first that need a look.

import { byId, bytes, duration, element, milliseconds, show } from "./dom.js";
import { TARGET_MS } from "./timeline.js";
import { alerts, isOpen } from "./views.js";

const NODES_SHOWN = 24;
/** By default a node renews its lease every second. */
const SILENT_AFTER_S = 2;
/** @type {Tone[]} */
const WORST_FIRST = ["bad", "warn", "busy", "good", "muted"];

/** @type {(node: NodeInfo, sweep: NodeSweep | undefined) => [state: string, tone: Tone, text?: string]} */
function nodeState(node, sweep) {
  const p99Ms = node.foreground_p99_us / 1000;
  if (node.state === "evicted") return ["evicted", "muted"];
  if (!node.up) return ["down", "bad", `down ${duration(node.silent_s)}`];
  if (node.silent_s >= SILENT_AFTER_S && !node.settled) return ["silent", "bad", `silent ${duration(node.silent_s)}`];
  if (Object.keys(node.troubles).length) return ["in trouble", "bad"];
  if (node.blockers.some((it) => it.kind === "node-limping" && it.node === node.name)) return ["limping", "bad"];
  if (node.state !== "member") return [node.state, "warn"];
  if (p99Ms > TARGET_MS) return ["slow for clients", "warn", `p99 ${milliseconds(p99Ms)}`];
  if (node.groups_unfilled) return ["refilling", "warn"];
  if (node.kind !== "storage") return ["up", "good", node.kind === "key-voter" ? "voter" : "learner"];
  if (sweep?.unknown) return ["unknown", "warn"];
  if (sweep) return sweep.clean ? ["clean", "good"] : ["sweeping", "busy", `${bytes(sweep.bytes_left)} left`];
  return ["up", "good", bytes(node.stored_bytes)];
}

/** @type {(nodes: NodeInfo[], job: TenantStatus | undefined, filter: string) => void} */
export function showNodes(nodes, job, filter) {
  const slowestFirst = job && isOpen(job.phase) ? job.nodes : [];
  const places = new Map(slowestFirst.map(({ node }, place) => [node, place]));
  const tiles = nodes.map((node) => {
    const place = places.get(node.name) ?? -1;
    const [state, tone, text = state] = nodeState(node, slowestFirst[place]);
    const rank = state === "sweeping" ? place : state === "slow for clients" ? -node.foreground_p99_us : 0;
    return { node, state, tone, text, rank };
  });
  tiles.sort((a, b) => WORST_FIRST.indexOf(a.tone) - WORST_FIRST.indexOf(b.tone) || a.rank - b.rank);
  const wanted = filter.trim().toLowerCase();
  const found = tiles.filter(({ node, state }) =>
    [node.name, node.zone, node.address, state].some((text) => text.toLowerCase().includes(wanted)),
  );
  const byState = [...Map.groupBy(found, ({ state }) => state)];
  // Each state gets its share, so that a zone that is down hides no slow node.
  const share = found.length > NODES_SHOWN ? Math.ceil(NODES_SHOWN / byState.length) : NODES_SHOWN;
  const shown = byState.flatMap(([, alike]) => alike.slice(0, share));
  show(
    "nodes",
    ...shown.map(({ node, tone, text }) => {
      const title = `${node.address}, zone ${node.zone}`;
      return element("div", { className: `node ${tone}`, title }, element("strong", {}, node.name), text);
    }),
  );
  const rest = byState.filter(([, alike]) => alike.length > share);
  const counts = rest.map(([state, alike]) => `${alike.length - share} ${state}`).join(", ");
  show("more-nodes", counts ? `Not shown: ${counts}` : found.length ? "" : "No node matches.");
  byId("node-filter").hidden = nodes.length <= NODES_SHOWN;
  show("node-blockers", ...alerts(found.flatMap(({ node }) => node.blockers)));
}
