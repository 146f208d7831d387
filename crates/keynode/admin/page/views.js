// Each function shows one answer of the API.

import { badge, bytes, duration, element, show, table, time, withCommands } from "./dom.js";

const TENANTS_SHOWN = 15;
/** These only say that the job is not finished. */
const ROUTINE_BLOCKERS = ["sweeping", "surveying"];
/** @type {Record<Phase, Tone>} */
const PHASE_TONES = {
  idle: "muted",
  sweeping: "busy",
  verifying: "busy",
  proven: "warn",
  erasing: "busy",
  done: "good",
};
/** @type {Record<KeyInfo["state"], Tone>} */
const KEY_TONES = { active: "good", retired: "muted", revoked: "bad", destroyed: "muted" };

/** @param {Phase} phase */
export const isOpen = (phase) => phase !== "idle" && phase !== "done";

/** @type {(phase: Phase, paused: boolean) => HTMLElement} */
const phaseBadge = (phase, paused) => (paused ? badge("paused", "warn") : badge(phase, PHASE_TONES[phase]));

/**
 * One alert for each piece of advice, naming every node or object that it concerns.
 * @param {Blocker[]} blockers
 */
function alerts(blockers) {
  const groups = Map.groupBy(
    blockers.filter(({ kind }) => !ROUTINE_BLOCKERS.includes(kind)),
    ({ advice }) => advice,
  );
  return [...groups].map(([advice, alike]) => {
    const subjects = alike.flatMap(({ node, object }) => node ?? object ?? []).join(", ");
    const label = element("strong", {}, [alike[0]?.kind, subjects].filter(Boolean).join(": "));
    return element("p", { className: "alert" }, label, element("br", {}), ...withCommands(advice));
  });
}

/** @param {ClusterStatus} s */
export function showCluster(s) {
  /** @type {(label: string, figure: string | number, wrong?: boolean) => HTMLElement} */
  const tile = (label, figure, wrong) =>
    element(
      "div",
      { className: "tile" },
      element("span", { className: "muted" }, label),
      element("strong", { className: wrong ? "bad" : "" }, String(figure)),
    );
  const overdue = s.jobs_past_deadline ? `, ${s.jobs_past_deadline} overdue` : "";
  show(
    "summary",
    tile("Storage nodes up", `${s.storage_nodes_up} of ${s.storage_nodes}`, s.storage_nodes_up < s.storage_nodes),
    tile("Key nodes up", `${s.key_nodes_up} of ${s.key_nodes}`, s.key_nodes_up < s.key_nodes),
    tile("Degraded groups", `${s.groups_degraded} of ${s.groups}`, s.groups_degraded > 0),
    tile("Tenants", s.tenants),
    tile("Open jobs", `${s.jobs_open}${overdue}`, s.jobs_past_deadline > 0),
    tile("Left to rewrite", bytes(s.bytes_left)),
  );
}

/** @type {(tenants: TenantSummary[], filter: string, chosen: string | undefined) => void} */
export function showTenants(tenants, filter, chosen) {
  const found = tenants.filter(({ tenant }) => tenant.toLowerCase().includes(filter.trim().toLowerCase()));
  const rows = found
    .slice(0, TENANTS_SHOWN)
    .map(({ tenant, active_version, phase, paused }) => [
      element(
        "a",
        { href: `#${new URLSearchParams({ tenant })}`, ariaCurrent: tenant === chosen ? "true" : null },
        tenant,
      ),
      String(active_version),
      phaseBadge(phase, paused),
    ]);
  const none = tenants.length ? "No tenant has such a name." : "None yet. Run keyfall tenant create NAME.";
  const more = found.length > rows.length ? `and ${found.length - rows.length} more` : "";
  show("tenants", table(["Name", "Active key", "Job"], rows, none), element("span", { className: "muted" }, more));
}

/** @type {(node: NodeInfo, sweep: TenantStatus["nodes"][0] | undefined) => [string, Tone]} */
function nodeState(node, sweep) {
  if (node.state === "evicted") return ["evicted", "muted"];
  if (!node.up) return [`down ${duration(node.silent_s)}`, "bad"];
  if (node.state !== "member") return [node.state, "warn"];
  if (node.groups_unfilled) return ["refilling", "warn"];
  if (node.kind !== "storage") return [node.kind === "key-voter" ? "voter" : "learner", "good"];
  if (sweep) return sweep.clean ? ["clean", "good"] : [`${bytes(sweep.bytes_left)} left`, "busy"];
  return [bytes(node.stored_bytes), "good"];
}

/** @type {(nodes: NodeInfo[], job: TenantStatus | undefined) => void} */
export function showNodes(nodes, job) {
  const sweeps = new Map(job && isOpen(job.phase) ? job.nodes.map((sweep) => [sweep.node, sweep]) : []);
  show(
    "nodes",
    ...nodes.map((node) => {
      const [state, tone] = nodeState(node, sweeps.get(node.name));
      const title = `${node.address}, zone ${node.zone}`;
      return element("div", { className: `node ${tone}`, title }, element("strong", {}, node.name), state);
    }),
  );
  show("node-blockers", ...alerts(nodes.flatMap((node) => node.blockers)));
}

/** @param {TenantStatus} s */
function jobSentence(s) {
  const revoked = `version${s.revoked_versions.length === 1 ? "" : "s"} ${s.revoked_versions.join(", ")}`;
  const toGo = s.seconds_left === null ? "" : `, about ${duration(s.seconds_left)} to go`;
  return {
    idle: `No key has been revoked. After a leak: \`keyfall reprotect ${s.tenant}\``,
    sweeping:
      `Rewriting the data under ${revoked}: ${bytes(s.bytes_done)} done, ${bytes(s.bytes_left)} left${toGo}. ` +
      `${s.nodes_clean} of ${s.nodes_total} nodes are clean.`,
    verifying: "The disks are clean. The catalog is confirming every chunk.",
    proven:
      `Nothing needs ${revoked} any more. ` +
      (s.destroy_at
        ? `Destruction is set for ${time(s.destroy_at)} UTC.`
        : `Next: \`keyfall key destroy ${s.tenant}\``),
    erasing: "Destroyed. The key nodes are confirming their erasure.",
    done: `The last job is done. Version ${s.active_version} is active, and is not revoked.`,
  }[s.phase];
}

/** @param {TenantStatus} s */
export function showJob(s) {
  /** @type {HTMLElement[]} */
  const parts = [
    element("h2", {}, s.tenant, " ", phaseBadge(s.phase, s.steering.paused)),
    element("p", {}, ...withCommands(jobSentence(s))),
  ];
  if (s.phase === "sweeping") {
    const limit = s.steering.limit_bytes_per_s;
    const deadline = `Deadline ${time(s.deadline ?? "")} UTC${s.deadline_at_risk ? ": at risk" : ""}.`;
    const limited = limit === null ? "" : ` Limited to ${bytes(limit)}/s on each node.`;
    parts.push(
      element("progress", { max: Math.max(1, s.bytes_done + s.bytes_left), value: s.bytes_done }),
      element("p", { className: s.deadline_at_risk ? "bad" : "muted" }, deadline + limited),
    );
  }
  show("job", ...parts);
  show("blockers", ...alerts(s.blockers));
}

/** @param {KeyInfo[]} keys */
export function showKeys(keys) {
  const rows = keys
    .toReversed()
    .map((key) => [
      String(key.version),
      badge(key.state, KEY_TONES[key.state]),
      time(key.destroyed_at ?? key.revoked_at ?? key.created_at),
    ]);
  show("keys", table(["Version", "State", "Since (UTC)"], rows, "None."));
}

/** @type {(all: CertificateSummary[], save: (certificate: CertificateSummary, html: boolean) => void) => void} */
export function showCertificates(all, save) {
  const rows = all.map((certificate) => [
    String(certificate.serial),
    certificate.versions.join(", "),
    element(
      "span",
      {},
      time(certificate.destroyed_at),
      " ",
      certificate.disks_outstanding ? badge(`${certificate.disks_outstanding} disks outstanding`, "warn") : "",
    ),
    element(
      "span",
      {},
      element("button", { onclick: () => save(certificate, false) }, "JSON"),
      element("button", { onclick: () => save(certificate, true) }, "Print"),
    ),
  ]);
  show("certificates", table(["No.", "Versions", "Destroyed (UTC)", "Save"], rows, "No key has been destroyed."));
}

/** @type {(newest: AuditEntry[], tenant: string) => void} */
export function showAudit(newest, tenant) {
  const rows = newest.map((entry) => [
    time(entry.time),
    entry.actor,
    entry.action,
    String(entry.version ?? ""),
    String(entry.count),
    entry.purpose ?? entry.detail,
  ]);
  show(
    "audit",
    table(["Time (UTC)", "Actor", "Action", "Version", "Count", "Detail"], rows, "No entries."),
    element("p", { className: "muted" }, ...withCommands(`For all of it: \`keyfall audit list ${tenant}\``)),
  );
}
