// Each function shows one answer of the API.

import { badge, bytes, duration, element, quoted, show, table, time, withCommands } from "./dom.js";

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

/** @param {{phase: Phase, deletion: Deletion}} tenant */
export const isBusy = ({ phase, deletion }) => isOpen(phase) || deletion === "emptying";

/** @param {TenantStatus} job */
export const isBlocked = ({ blockers }) => blockers.some(({ kind }) => !ROUTINE_BLOCKERS.includes(kind));

/** @type {(tenant: {phase: Phase, deletion: Deletion}, paused: boolean) => HTMLElement} */
function phaseBadge(tenant, paused) {
  if (tenant.deletion) return isBusy(tenant) ? badge("being deleted", "bad") : badge("deleted", "muted");
  return paused ? badge("paused", "warn") : badge(tenant.phase, PHASE_TONES[tenant.phase]);
}

/** @type {(tenant: string, chosen?: string) => HTMLElement} */
const tenantLink = (tenant, chosen) =>
  element("a", { href: `#${new URLSearchParams({ tenant })}`, ariaCurrent: tenant === chosen ? "true" : null }, tenant);

/** @type {(known: number, nodesUnknown: number) => string} */
function amountLeft(known, nodesUnknown) {
  if (nodesUnknown === 0) return bytes(known);
  return `${known ? `${bytes(known)}, and ` : ""}unknown on ${nodesUnknown} node${nodesUnknown === 1 ? "" : "s"}`;
}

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

/**
 * What needs the operator, whichever tenant is chosen.
 * @type {(cluster: ClusterStatus | undefined, jobs: TenantStatus[], openJobs: number) => void}
 */
export function showAttention(cluster, jobs, openJobs) {
  const shown = jobs.map((job) => ({ job, alerts: alerts(job.blockers) }));
  const parts = shown
    .toSorted((a, b) => b.alerts.length - a.alerts.length)
    .map(({ job, alerts }) =>
      element(
        "div",
        { className: "job" },
        element("h2", {}, tenantLink(job.tenant), " ", phaseBadge(job, job.steering.paused)),
        element("p", {}, ...withCommands(jobSentence(job))),
        ...alerts,
      ),
    );
  const more = openJobs > jobs.length ? `and ${openJobs - jobs.length} more open jobs` : "";
  const card = element("div", { className: "card" }, ...parts, element("span", { className: "muted" }, more));
  const problems = cluster ? [...cluster.problems, ...cluster.warnings] : [];
  show("attention", ...(parts.length ? [card] : []), ...alerts(problems));
}

/** @type {(cause: string, figuresFrom: Date | undefined, keyNodes: NodeInfo[]) => void} */
export function showTrouble(cause, figuresFrom, keyNodes) {
  const old = figuresFrom && `These figures are old: from ${time(figuresFrom.toISOString())} UTC. `;
  const links = keyNodes.flatMap(({ name, address }) => {
    // A node's admin port follows the one for its peers, unless its config says otherwise.
    const host = address.replace(/\d+$/, (port) => String(Number(port) + 1));
    const href = `https://${host}/${location.hash}`;
    return host === location.host ? [] : [element("a", { href }, `${name} (${host})`), " "];
  });
  const others = links.length ? [element("br", {}), "The same page is on ", ...links] : [];
  show("trouble", element("strong", {}, old ?? ""), ...withCommands(cause), ...others);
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
  const isPartial = s.jobs_open > 0 && s.storage_nodes_up < s.storage_nodes;
  const left = !isPartial ? bytes(s.bytes_left) : s.bytes_left ? `≥ ${bytes(s.bytes_left)}` : "unknown";
  show(
    "summary",
    tile("Storage nodes up", `${s.storage_nodes_up} of ${s.storage_nodes}`, s.storage_nodes_up < s.storage_nodes),
    tile("Key nodes up", `${s.key_nodes_up} of ${s.key_nodes}`, s.key_nodes_up < s.key_nodes),
    tile("Degraded groups", `${s.groups_degraded} of ${s.groups}`, s.groups_degraded > 0),
    tile("Tenants", s.tenants),
    tile("Open jobs", `${s.jobs_open}${overdue}`, s.jobs_past_deadline > 0),
    tile("Left to rewrite", left),
  );
}

/** @type {(tenants: TenantSummary[], filter: string, chosen: string | undefined, isKeyFound: boolean) => void} */
export function showTenants(tenants, filter, chosen, isKeyFound) {
  const wanted = filter.trim().toLowerCase();
  const isExact = (/** @type {TenantSummary} */ { tenant }) => Number(tenant.toLowerCase() === wanted);
  const found = tenants
    .filter(({ tenant }) => tenant.toLowerCase().includes(wanted))
    .sort((a, b) => isExact(b) - isExact(a));
  if (isKeyFound && found.length === 0) return show("tenants");
  const rows = found
    .slice(0, TENANTS_SHOWN)
    .map((one) => [tenantLink(one.tenant, chosen), String(one.active_version || ""), phaseBadge(one, one.paused)]);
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
  if (sweep?.unknown) return ["unknown", "warn"];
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
  const [name, left] = [quoted(s.tenant), amountLeft(s.bytes_left, s.nodes_unknown)];
  if (s.deletion === "emptying") return "Its objects are being deleted. Then its keys are destroyed.";
  if (s.deletion && s.phase === "sweeping") return `Its data is being removed from the disks. Left: ${left}.`;
  if (s.deletion && s.phase === "done") return "This tenant is deleted, and all its keys are destroyed.";
  const revoked = `version${s.revoked_versions.length === 1 ? "" : "s"} ${s.revoked_versions.join(", ")}`;
  const toGo = s.seconds_left === null ? "" : `, about ${duration(s.seconds_left)} to go`;
  const onlyWaits = s.blockers.length > 0 && s.blockers.every(({ kind }) => kind === "node-down");
  const doing = onlyWaits ? "Waiting for nodes that are down, which may hold" : "Rewriting";
  const destruction =
    s.revoked_versions.length === 1
      ? `Destruction is set for ${time(s.destroy_at ?? "")} UTC.`
      : `The first destruction is set for ${time(s.destroy_at ?? "")} UTC. See \`keyfall key list ${name}\``;
  return {
    idle: `No key has been revoked. After a leak: \`keyfall reprotect ${name}\``,
    sweeping:
      `${s.steering.paused ? "Paused in rewriting" : doing} the data under ${revoked}. ` +
      `Done: ${bytes(s.bytes_done)}. Left: ${left}${toGo}. ` +
      `${s.nodes_clean} of ${s.nodes_total} nodes are clean.`,
    verifying: "The disks are clean. The catalog is confirming every chunk.",
    proven:
      `Nothing needs ${revoked} any more. ` + (s.destroy_at ? destruction : `Next: \`keyfall key destroy ${name}\``),
    erasing: "Destroyed. The key nodes are confirming their erasure.",
    done: `The last job is done. Version ${s.active_version} is active, and is not revoked.`,
  }[s.phase];
}

/** @type {(s: TenantStatus, now: string, isShownAbove: boolean) => void} */
export function showJob(s, now, isShownAbove) {
  /** @type {HTMLElement[]} */
  const parts = [
    element("h2", {}, s.tenant, " ", phaseBadge(s, s.steering.paused)),
    element("p", {}, ...withCommands(jobSentence(s))),
  ];
  if (s.phase === "sweeping") {
    const limit = s.steering.limit_bytes_per_s;
    const outlook = (s.deadline ?? now) < now ? " has passed" : s.deadline_at_risk ? " is at risk" : "";
    const deadline = `Deadline ${time(s.deadline ?? "")} UTC${outlook}.`;
    // A node that has not said how much it has left is taken to have as much as the others had.
    const whole = ((s.bytes_done + s.bytes_left) * s.nodes_total) / Math.max(1, s.nodes_total - s.nodes_unknown);
    const limited = limit === null ? "" : ` Limited to ${bytes(limit)}/s on each node.`;
    parts.push(
      element("progress", { max: Math.max(1, whole), value: s.bytes_done }),
      element("p", { className: s.deadline_at_risk ? "bad" : "muted" }, deadline + limited),
    );
  }
  show("job", ...parts);
  // Those of the first open jobs are at the top of the page already.
  show("blockers", ...(isShownAbove ? [] : alerts(s.blockers)));
}

/** @param {KeyInfo[]} keys */
export function showKeys(keys) {
  const rows = keys
    .map((key, index) => [
      String(key.version),
      badge(key.state, KEY_TONES[key.state]),
      // A version retires when the next is made.
      time(key.destroyed_at ?? key.revoked_at ?? (keys[index + 1] ?? key).created_at),
      key.revoked_at ? [time(key.revoked_at), key.revoked_by ?? []].flat().join(" by ") : "",
    ])
    .toReversed();
  show("keys", table(["Version", "State", "Since (UTC)", "Revoked (UTC)"], rows, "None."));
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

/** @type {(newest: AuditEntry[], tenant: string, hasArchive: boolean) => void} */
export function showAudit(newest, tenant, hasArchive) {
  const command = `keyfall audit list ${quoted(tenant)}`;
  const advice = hasArchive
    ? `For all that the cluster has: \`${command}\`. Older entries are in the archive: add \`--archive DIR\``
    : `For all of it: \`${command}\``;
  const rows = newest.map((entry) => [
    time(entry.time),
    entry.actor,
    entry.action,
    entry.version === null ? "" : `version ${entry.version}`,
    entry.count === 1 ? "" : `${entry.count} times`,
    entry.purpose ?? entry.detail,
  ]);
  show(
    "audit",
    table(["Time (UTC)", "Actor", "Action", "Key", "", "Detail"], rows, "No entries in the cluster."),
    element("p", { className: "muted" }, ...withCommands(advice)),
  );
}

/** @param {FoundKey | undefined} found */
export function showFoundKey(found) {
  if (!found) return show("found-key");
  const { version, state } = found.key;
  show("found-key", element("p", {}, `That is version ${version} of `, tenantLink(found.tenant), `. It is ${state}.`));
}

/** @param {Usage} usage */
export function usageSentence({ bytes: size, objects, quota }) {
  const limits = [
    quota.bytes === null ? [] : bytes(quota.bytes),
    quota.objects === null ? [] : `${quota.objects} versions`,
    quota.requests_per_s ? `${quota.requests_per_s} requests/s` : [],
    quota.bytes_per_s ? `${bytes(quota.bytes_per_s)}/s` : [],
  ];
  return `${bytes(size)} in ${objects} object versions. Quota: ${limits.flat().join(" and ") || "none"}.`;
}
