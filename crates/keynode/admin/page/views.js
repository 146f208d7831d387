// Each function shows one answer of the API.

import {
  badge,
  bytes,
  byId,
  counted,
  duration,
  element,
  onFirstClick,
  quoted,
  show,
  table,
  time,
  withCommands,
} from "./dom.js";

const TENANTS_SHOWN = 15;
const SLOWEST_SHOWN = 3;
const ALERTS_OF_A_KIND = 3;
const SUBJECTS_SHOWN = 10;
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

/** @param {string} text */
export const isFingerprint = (text) => /^[\da-f]{32}$/i.test(text);

/** @param {Phase} phase */
export const isOpen = (phase) => phase !== "idle" && phase !== "done";

/** @param {{phase: Phase, deletion: Deletion}} tenant */
export const isBusy = ({ phase, deletion }) => isOpen(phase) || deletion === "emptying";

/** @param {TenantStatus} job */
export const isBlocked = ({ blockers }) => blockers.some(({ kind }) => !ROUTINE_BLOCKERS.includes(kind));

/** @type {(tenant: {phase: Phase, deletion: Deletion}, paused: boolean) => HTMLElement} */
function phaseBadge(tenant, paused) {
  if (tenant.deletion) return isBusy(tenant) ? badge("being deleted", "bad") : badge("deleted", "muted");
  return paused && tenant.phase === "sweeping"
    ? badge("paused", "warn")
    : badge(tenant.phase, PHASE_TONES[tenant.phase]);
}

/** @param {{suspended?: boolean}} tenant */
const suspendedBadge = ({ suspended }) => (suspended ? badge("suspended", "bad") : "");

/** @param {{routine: boolean}} job */
const routineBadge = ({ routine }) => (routine ? badge("routine", "muted") : "");

/** @type {(tenant: string, chosen?: string) => HTMLElement} */
const tenantLink = (tenant, chosen) =>
  element("a", { href: `#${new URLSearchParams({ tenant })}`, ariaCurrent: tenant === chosen ? "true" : null }, tenant);

/** @type {(known: number, nodesUnknown: number) => string} */
function amountLeft(known, nodesUnknown) {
  if (nodesUnknown === 0) return bytes(known);
  return `${known ? `${bytes(known)}, and ` : ""}unknown on ${counted(nodesUnknown, "disk")}`;
}

/** @param {Blocker[]} blockers */
function subjectsOf(blockers) {
  const all = [...new Set(blockers.flatMap(({ node, object }) => node ?? object ?? []))];
  const more = all.length > SUBJECTS_SHOWN ? ` and ${all.length - SUBJECTS_SHOWN} more` : "";
  return all.slice(0, SUBJECTS_SHOWN).join(", ") + more;
}

/** @type {(alike: Blocker[], advice: string) => HTMLElement} */
function alertFor(alike, advice) {
  const label = element("strong", {}, [alike[0]?.kind, subjectsOf(alike)].filter(Boolean).join(": "));
  return element("p", { className: "alert" }, label, element("br", {}), ...withCommands(advice));
}

/**
 * One alert for each piece of advice, but only a few of each kind, since a whole zone may be down.
 * @param {Blocker[]} blockers
 */
export function alerts(blockers) {
  const unusual = blockers.filter(({ kind }) => !ROUTINE_BLOCKERS.includes(kind));
  return [...Map.groupBy(unusual, ({ kind }) => kind).values()].flatMap((ofKind) => {
    const groups = [...Map.groupBy(ofKind, ({ advice }) => advice)];
    const rest = groups.length > ALERTS_OF_A_KIND ? groups.splice(1).flatMap(([, alike]) => alike) : [];
    if (rest.length) groups.push(["`keyfall status` and `keyfall node list` have the advice for each.", rest]);
    return groups.map(([advice, alike]) => alertFor(alike, advice));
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
        element("h2", {}, tenantLink(job.tenant), " ", phaseBadge(job, job.steering.paused), " ", suspendedBadge(job)),
        element("p", {}, ...withCommands(jobSentence(job))),
        ...alerts,
      ),
    );
  const more = openJobs > jobs.length ? `and ${counted(openJobs - jobs.length, "more open job")}` : "";
  const card = element("div", { className: "card" }, ...parts, element("span", { className: "muted" }, more));
  /** @type {(problem: Blocker, job: TenantStatus) => boolean} */
  const repeats = ({ advice }, { tenant, blockers }) =>
    advice.startsWith(`The job of ${quoted(tenant)} `) && blockers.some((it) => advice.endsWith(it.advice));
  const all = cluster ? [...cluster.problems, ...cluster.warnings] : [];
  const problems = all.filter((problem) => !jobs.some((job) => repeats(problem, job)));
  show("attention", ...(parts.length ? [card] : []), ...alerts(problems));
}

/** @type {(cause: string, figuresFrom: Date | undefined, keyNodes: NodeInfo[]) => void} */
export function showTrouble(cause, figuresFrom, keyNodes) {
  const old = figuresFrom && `These figures are old: from ${time(figuresFrom.toISOString())} UTC. `;
  const links = keyNodes.flatMap(({ name, address }) => {
    // A node's admin port follows the one for its peers, unless its config says otherwise.
    const host = address.replace(/\d+$/, (port) => String(Number(port) + 1));
    const href = `https://${host}/`;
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

/**
 * Returns the page that it shows, which is the last if there are too few.
 * @type {(tenants: TenantSummary[], filter: string, chosen: string | undefined, page: number, isLimited: boolean) => number}
 */
export function showTenants(tenants, filter, chosen, page, isLimited) {
  const wanted = filter.trim().toLowerCase();
  const isExact = (/** @type {TenantSummary} */ { tenant }) => Number(tenant.toLowerCase() === wanted);
  const found = tenants
    .filter(({ tenant }) => tenant.toLowerCase().includes(wanted))
    .sort((a, b) => isExact(b) - isExact(a));
  const first = Math.max(0, Math.min(page, Math.ceil(found.length / TENANTS_SHOWN) - 1)) * TENANTS_SHOWN;
  const rows = found
    .slice(first, first + TENANTS_SHOWN)
    .map((one) => [
      tenantLink(one.tenant, chosen),
      String(one.active_version || ""),
      element("span", {}, phaseBadge(one, one.paused), " ", suspendedBadge(one)),
    ]);
  const noneAtAll = isLimited ? "This token's tenant is deleted." : "None yet. Run keyfall tenant create NAME.";
  const none = tenants.length ? "No tenant has such a name." : noneAtAll;
  show("tenants", table(["Name", "Active key", "Job"], rows, isFingerprint(wanted) ? "" : none));
  show("tenants-shown", `${first + 1} to ${first + rows.length} of ${found.length}`);
  byId("tenant-pages").hidden = found.length <= TENANTS_SHOWN;
  byId("tenants-previous").toggleAttribute("disabled", first === 0);
  byId("tenants-next").toggleAttribute("disabled", first + rows.length === found.length);
  return first / TENANTS_SHOWN;
}

/** @param {TenantStatus} s */
function timeLeft(s) {
  if (s.seconds_left !== null) return `, about ${duration(s.seconds_left)} to go`;
  const longest = Math.max(0, ...s.nodes.map((node) => node.seconds_left ?? 0));
  return longest ? `, about ${duration(longest)} to go on the nodes that are sweeping` : "";
}

/** @param {TenantStatus} status */
function slowestSentence({ nodes, blockers }) {
  const down = new Set(blockers.filter(({ kind }) => kind === "node-down").map(({ node }) => node));
  const slowest = nodes.filter((it) => it.bytes_left > 0 && !down.has(it.node)).slice(0, SLOWEST_SHOWN);
  const paces = slowest.map((it) => `${it.node} (${bytes(it.bytes_left)} at ${bytes(it.bytes_per_s)}/s)`);
  return paces.length ? `Slowest: ${paces.join(", ")}.` : "";
}

/** @param {TenantStatus} s */
function jobSentence(s) {
  const [name, left] = [quoted(s.tenant), amountLeft(s.bytes_left, s.nodes_unknown)];
  if (s.deletion === "emptying") return "Its objects are being deleted. Then its keys are destroyed.";
  if (s.deletion && s.phase === "sweeping") return `Its data is being removed from the disks. Left: ${left}.`;
  if (s.deletion && s.phase === "done") return "This tenant is deleted, and all its keys are destroyed.";
  const revoked = `version${s.revoked_versions.length === 1 ? "" : "s"} ${s.revoked_versions.join(", ")}`;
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
      `Done: ${bytes(s.bytes_done)}. Left: ${left}${timeLeft(s)}. ` +
      `${s.nodes_clean} of ${s.nodes_total} disks are clean.`,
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
    element("h2", {}, s.tenant, " ", phaseBadge(s, s.steering.paused), " ", routineBadge(s), " ", suspendedBadge(s)),
    element("p", {}, ...withCommands(jobSentence(s))),
  ];
  if (s.suspended) parts.push(element("p", { className: "bad" }, "Every S3 request of this tenant is refused."));
  if (s.phase === "sweeping") {
    const limit = s.steering.limit_bytes_per_s;
    const outlook = (s.deadline ?? now) < now ? " has passed" : s.deadline_at_risk ? " is at risk" : "";
    const deadline = `Deadline ${time(s.deadline ?? "")} UTC${outlook}.`;
    // A node that has not said how much it has left is taken to have as much as the others had.
    const whole = ((s.bytes_done + s.bytes_left) * s.nodes_total) / Math.max(1, s.nodes_total - s.nodes_unknown);
    const limited = limit === null ? "" : ` Limited to ${bytes(limit)}/s on each disk.`;
    parts.push(
      element("progress", { max: Math.max(1, whole), value: s.bytes_done }),
      element("p", { className: s.deadline_at_risk ? "bad" : "muted" }, deadline + limited),
      element("p", {}, s.steering.paused ? "" : slowestSentence(s)),
    );
  } else if (s.steering.paused && !s.deletion) {
    const advice = `Its next sweep would be paused. To allow it: \`keyfall sweep resume ${quoted(s.tenant)}\``;
    parts.push(element("p", { className: "warn" }, ...withCommands(advice)));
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
      element("code", { className: "fingerprint" }, key.fingerprint),
      // A version retires when the next is made.
      time(key.destroyed_at ?? key.revoked_at ?? (keys[index + 1] ?? key).created_at),
      key.revoked_at ? [time(key.revoked_at), key.revoked_by ?? []].flat().join(" by ") : "",
    ])
    .toReversed();
  show("keys", table(["Version", "State", "Fingerprint", "Since (UTC)", "Revoked (UTC)"], rows, "None."));
}

/** @param {CertificateSummary} certificate */
function diskBadges({ disks_outstanding, disks_accounted_for, disks_stolen }) {
  /** @type {[number, string, Tone][]} */
  const kinds = [
    [disks_stolen, "stolen", "bad"],
    [disks_outstanding - disks_accounted_for, "outstanding", "warn"],
    [disks_accounted_for - disks_stolen, "accounted for later", "muted"],
  ];
  return kinds.flatMap(([count, what, tone]) =>
    count > 0 ? [badge(`${counted(count, "disk")} ${what}`, tone), " "] : [],
  );
}

/**
 * @param {CertificateSummary[]} all
 * @param {(certificate: CertificateSummary, html: boolean) => void} save
 * @param {(serial: number) => void} saveExposure
 */
export function showCertificates(all, save, saveExposure) {
  const rows = all.map((certificate) => [
    String(certificate.serial),
    certificate.versions.join(", "),
    element(
      "span",
      {},
      time(certificate.destroyed_at),
      " ",
      routineBadge(certificate),
      " ",
      ...diskBadges(certificate),
    ),
    element(
      "span",
      {},
      element("button", { onclick: onFirstClick(() => save(certificate, false)) }, "JSON"),
      element("button", { onclick: onFirstClick(() => save(certificate, true)) }, "Print"),
      certificate.routine && !certificate.has_list
        ? ""
        : element("button", { onclick: onFirstClick(() => saveExposure(certificate.serial)) }, "Exposure"),
    ),
  ]);
  show("certificates", table(["No.", "Versions", "Destroyed (UTC)", "Save"], rows, "No key has been destroyed."));
}

/** @type {(versions: (ExposedVersion & {read: boolean | null})[], number: number, serial?: number) => string} */
export function exposureSentence(versions, number, serial) {
  const job = serial ? `Job ${number}, of certificate ${serial},` : `Job ${number}`;
  const size = bytes(versions.reduce((sum, one) => sum + one.size, 0));
  const [held, read] = [versions.filter((one) => one.held).length, versions.filter((one) => one.read).length];
  return (
    `${job} lists ${counted(versions.length, "object version")} as exposed, with ${size}. ` +
    `Of those, ${held} are held, and ${read} have been read since.`
  );
}

/** @type {(newest: AuditEntry[], asOf: Date, tenant: string, hasArchive: boolean, isSearch: boolean) => void} */
export function showAudit(newest, asOf, tenant, hasArchive, isSearch) {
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
    element("p", { className: "muted" }, `As of ${time(asOf.toISOString()).slice(11)} UTC.`),
    table(
      ["Time (UTC)", "Actor", "Action", "Key", "", "Detail"],
      rows,
      isSearch ? "No entry matches." : "No entries in the cluster.",
    ),
    element("p", { className: "muted" }, ...withCommands(advice)),
  );
}

/** @type {(found: FoundKey | undefined, wasSought: boolean) => void} */
export function showFoundKey(found, wasSought) {
  if (!found) return show("found-key", wasSought ? "No key that this token may see has that fingerprint." : "");
  const { version, state } = found.key;
  show("found-key", element("p", {}, `That is version ${version} of `, tenantLink(found.tenant), `. It is ${state}.`));
}

/** @param {Usage} usage */
export function usageSentence({ bytes: size, record_bytes, objects, quota }) {
  const limits = [
    quota.bytes === null ? [] : bytes(quota.bytes),
    quota.objects === null ? [] : `${quota.objects} versions`,
    quota.requests_per_s ? `${quota.requests_per_s} requests/s` : [],
    quota.bytes_per_s ? `${bytes(quota.bytes_per_s)}/s` : [],
  ];
  const records = record_bytes ? `, and ${bytes(record_bytes)} in records of buckets, delete markers and uploads` : "";
  return `${bytes(size)} in ${objects} object versions${records}. Quota: ${limits.flat().join(" and ") || "none"}.`;
}
