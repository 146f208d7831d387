// The nodes, with those first that need a look.

import { byId, bytes, duration, element, milliseconds, show } from "./dom.js";
import { TARGET_MS } from "./timeline.js";
import { alerts, isOpen } from "./views.js";

const NODES_SHOWN = 24;
/** By default a node renews its lease every second. */
const SILENT_AFTER_S = 2;
/** @type {Tone[]} */
const WORST_FIRST = ["bad", "warn", "busy", "good", "muted"];
/** The names of the nodes whose disks are listed. */
const opened = new Set();

/** @param {NodeInfo} node */
const hasLeft = ({ state, up }) => state === "evicted" || (state === "drained" && !up);

/** @type {(node: NodeInfo, sweep: NodeSweep | undefined) => [state: string, tone: Tone, text?: string]} */
function nodeState(node, sweep) {
  const p99Ms = node.foreground_p99_us / 1000;
  if (hasLeft(node)) return [node.state, "muted"];
  if (!node.up) return ["down", "bad", `down ${duration(node.silent_s)}`];
  if (node.silent_s >= SILENT_AFTER_S && !node.settled) return ["silent", "bad", `silent ${duration(node.silent_s)}`];
  if (Object.keys(node.troubles).length) return ["in trouble", "bad"];
  if (node.blockers.some((it) => it.kind === "node-limping" && it.node === node.name)) return ["limping", "bad"];
  if (node.state !== "member") return [node.state, "warn"];
  // A failed request counts as at least a second.
  if (p99Ms >= 1000) return ["slow for clients", "warn", `p99 ${milliseconds(p99Ms)}, or failing`];
  if (p99Ms > TARGET_MS) return ["slow for clients", "warn", `p99 ${milliseconds(p99Ms)}`];
  if (node.groups_unfilled) return ["refilling", "warn"];
  if (node.kind !== "storage") return ["up", "good", node.kind === "key-voter" ? "voter" : "learner"];
  if (sweep?.unknown) return ["unknown", "warn"];
  if (sweep) return sweep.clean ? ["clean", "good"] : ["sweeping", "busy", `${bytes(sweep.bytes_left)} left`];
  return ["up", "good", bytes(node.stored_bytes)];
}

/** @type {(a: Tile, b: Tile) => number} */
const worstFirst = (a, b) => WORST_FIRST.indexOf(a.tone) - WORST_FIRST.indexOf(b.tone) || a.rank - b.rank;

/**
 * A node with several disks looks like the worst of them.
 * @type {(node: NodeInfo, sweeps: Map<string, NodeSweep & {place: number}>) => Tile}
 */
function tileOf(node, sweeps) {
  const sweep = sweeps.get(node.name);
  const [state, tone, text = state] = nodeState(node, sweep);
  const rank = state === "slow for clients" ? -node.foreground_p99_us : state === "sweeping" ? sweep?.place : 0;
  const disks = (node.disks ?? []).map((disk) => tileOf(disk, sweeps));
  const [own, worst] = [{ node, state, tone, text, rank: rank ?? 0, disks }, disks.toSorted(worstFirst)[0]];
  if (!worst || !node.up || worstFirst(own, worst) <= 0) return own;
  return { ...worst, node, disks, ...(worst.tone === "bad" && { state: "in trouble", text: "in trouble" }) };
}

/** @param {Tile} tile */
function draw({ node, tone, text, disks }) {
  const properties = { className: `node ${tone}`, title: `${node.address}, zone ${node.zone}` };
  const head = [element("strong", {}, node.name), text];
  if (disks.length === 0) return element("div", properties, ...head);
  const members = disks.filter((disk) => !hasLeft(disk.node));
  const up = element("div", {}, `${members.filter((disk) => disk.node.up).length} of ${members.length} disks up`);
  const onclick = () => void (opened.delete(node.name) || opened.add(node.name));
  return element(
    "details",
    { ...properties, open: opened.has(node.name) },
    element("summary", { onclick }, ...head, up),
    ...disks.map((disk) => element("div", { className: disk.tone }, `${disk.node.name}: ${disk.text}`)),
  );
}

/** @type {(nodes: NodeInfo[], job: TenantStatus | undefined, filter: string) => void} */
export function showNodes(nodes, job, filter) {
  const slowestFirst = job && isOpen(job.phase) ? job.nodes : [];
  const sweeps = new Map(slowestFirst.map((sweep, place) => [sweep.node, { ...sweep, place }]));
  const tiles = nodes.map((node) => tileOf(node, sweeps)).sort(worstFirst);
  const wanted = filter.trim().toLowerCase();
  const found = tiles.filter(({ node, state }) =>
    [node.name, node.zone, node.address, state].some((text) => text.toLowerCase().includes(wanted)),
  );
  const byState = [...Map.groupBy(found, ({ state }) => state)];
  // Each state gets its share, so that a zone that is down hides no slow node.
  const share = found.length > NODES_SHOWN ? Math.ceil(NODES_SHOWN / byState.length) : NODES_SHOWN;
  show("nodes", ...byState.flatMap(([, alike]) => alike.slice(0, share).map(draw)));
  const rest = byState.filter(([, alike]) => alike.length > share);
  const counts = rest.map(([state, alike]) => `${alike.length - share} ${state}`).join(", ");
  show("more-nodes", counts ? `Not shown: ${counts}` : found.length ? "" : "No node matches.");
  byId("node-filter").hidden = nodes.length <= NODES_SHOWN;
  show("node-blockers", ...alerts(found.flatMap(({ node }) => node.blockers)));
}
