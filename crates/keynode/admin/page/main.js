// Signs in, then asks the admin API for the state of the cluster every second. It changes nothing.

import { chosenTenant, onChoice } from "./chosen.js";
import { byId, element, jsonLine, onFirstClick, quoted, show, withCommands } from "./dom.js";
import { matchesParts } from "./hashes.js";
import { showNodes } from "./nodes.js";
import { idsIn, Reads } from "./reads.js";
import { showTimeline } from "./timeline.js";
import * as views from "./views.js";

const REFRESH_MS = 1000;
const ANSWER_TIMEOUT_MS = 20_000;
const HEALTH_TIMEOUT_MS = 1500;
const OLD_AFTER_MS = 4000;
const MAX_EXPOSED = 500_000;
const JOBS_SHOWN = 5;
const AUDIT_ENTRIES = 15;
/** For what may be costly, such as a search for orders in the audit. */
const SLOW_REFRESH_MS = 30_000;
const NO_ANSWER = "This key node does not answer.";
const NO_LEADER =
  "This key node runs, but gets no answer from control, which needs most of the voting key nodes. " +
  "Start those that are down. `keyfall status` names them.";

const tokenInput = /** @type {HTMLInputElement} */ (byId("token"));
const filterInput = /** @type {HTMLInputElement} */ (byId("filter"));
const nodeFilter = /** @type {HTMLInputElement} */ (byId("node-filter"));
const auditKind = /** @type {HTMLSelectElement} */ (byId("audit-kind"));
const auditText = /** @type {HTMLInputElement} */ (byId("audit-text"));
const [newer, older] = /** @type {[HTMLButtonElement, HTMLButtonElement]} */ ([
  byId("audit-newer"),
  byId("audit-older"),
]);

/**
 * It is never stored. Each key node is a site of its own, so signing out on one could not remove it from another.
 * @type {string | undefined}
 */
let token;
/** @type {{cursors: string[], next?: string | null, asked?: string, askedMs?: number}} */
let audit = { cursors: [] };
/** @type {{at?: Date, keyNodes: NodeInfo[]}} */
let shown = { keyNodes: [] };
/** @type {unknown} */
let trouble = history.state?.refusal && new Error(history.state.refusal, { cause: 401 });
/** When the page last had fresh figures, or began to ask for its first. */
let waitingSinceMs = Date.now();
/**
 * What this key node says of itself while the figures are late.
 * @type {Health | undefined}
 */
let health;
/** @type {{tenant?: string, job?: number | null, newestKey?: number}} */
let current = {};
/**
 * The tenant that is shown while the address names none.
 * @type {string | undefined}
 */
let defaultTenant;
let tenantPage = 0;
/** @type {{askedMs: number, answer: Promise<CertificateSummary[]>} | undefined} */
let allCertificates;
/**
 * Asking about every open job would be too much, so each refresh looks at a few more.
 * @type {{blocked: Set<string>, next: number}}
 */
const patrol = { blocked: new Set(), next: 0 };
/** Counts refreshes, so that one that was overtaken shows nothing. */
let round = 0;
let timer = 0;
/** The questions to the catalog, which are asked one after another. */
const questions = { open: 0, last: Promise.resolve() };

/**
 * Loads the page afresh, so that nothing which the token was shown is left for the next one.
 * @param {string} [refusal] Why the cluster does not take the token.
 */
function signOut(refusal) {
  token = undefined;
  document.body.hidden = true;
  // A link to a tenant outlasts a mistyped token.
  history.replaceState({ refusal }, "", shown.at ? location.pathname : location.href);
  location.reload();
}

/** @param {string} path */
async function request(path) {
  const response = await fetch(`/v1${path}`, {
    headers: { authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(ANSWER_TIMEOUT_MS),
  }).catch(() => {
    throw new Error(NO_ANSWER);
  });
  if (response.ok) return response;
  const { message } = await response.json();
  if (response.status === 401 && token !== undefined) signOut(message);
  throw new Error(message, { cause: response.status });
}

/** @type {<T>(path: string) => Promise<T>} */
const get = async (path) => (await request(path)).json();

/**
 * Gives nothing to a token that is limited to one tenant.
 * @type {<T>(path: string) => Promise<T | undefined>}
 */
const ofCluster = async (path) => {
  try {
    return await get(path);
  } catch (error) {
    if (error instanceof Error && error.cause === 403) return undefined;
    throw error;
  }
};

/** Tells a key node that is gone from one that waits for the others. */
async function checkHealth() {
  const signal = AbortSignal.timeout(HEALTH_TIMEOUT_MS);
  const isLate = token !== undefined && Date.now() - waitingSinceMs > OLD_AFTER_MS / 2;
  const answer = isLate ? fetch("/healthz", { signal }).then((response) => response.json()) : undefined;
  health = await answer?.catch(() => undefined);
}

function causeOfTrouble() {
  const answer = trouble instanceof Error && trouble.cause !== undefined ? trouble : undefined;
  if (answer && (answer.cause !== 503 || !health || health.ready)) return answer.message;
  if (!health) return NO_ANSWER;
  return health.trouble ? `${NO_LEADER} ${health.name} says: ${health.trouble}.` : NO_LEADER;
}

/** Also runs on a timer, since a frozen key node gives no error for a long time. */
function showTrouble() {
  const signedIn = token !== undefined;
  const isOld = signedIn && (Date.now() - waitingSinceMs > OLD_AFTER_MS || trouble !== undefined);
  if (!shown.at) byId("updated").textContent = signedIn ? "Asking the cluster…" : "";
  views.showTrouble(causeOfTrouble(), isOld ? shown.at : undefined, isOld ? shown.keyNodes : []);
  byId("trouble").hidden = !isOld && trouble === undefined;
  byId("status").classList.toggle("old", isOld);
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = !signedIn;
  if (!signedIn) byId("status").hidden = true;
}

/** @type {(certificate: CertificateSummary, html: boolean) => Promise<void>} */
async function saveCertificate({ tenant, serial }, html) {
  try {
    const path = `/tenants/${encodeURIComponent(tenant)}/certificate${html ? ".html" : ""}?serial=${serial}`;
    const href = URL.createObjectURL(await (await request(path)).blob());
    element("a", html ? { href, target: "_blank" } : { href, download: `certificate-${serial}.json` }).click();
  } catch (error) {
    alert(error);
  }
}

/** @type {(tenant: string, since: string, listed: ListedVersion[]) => Promise<Reads>} */
async function findReads(tenant, since, listed) {
  const reads = new Reads(listed);
  for (const source of ["logged", "audited"]) {
    for (let /** @type {string | null} */ cursor = ""; cursor !== null;) {
      const path = `/tenants/${encodeURIComponent(tenant)}/reads/${source}`;
      /** @type {ReadIds | undefined} */
      const page = await get(`${path}?${new URLSearchParams({ since, cursor })}`).catch(unlessNotFound);
      // A deleted tenant has no access log.
      reads.note(page ?? { ids: "", has_gaps: true, next: null });
      cursor = page?.next ?? null;
    }
  }
  return reads;
}

/**
 * The list of this certificate's job, or else of the newest. The browser holds all of it, so a long one is left to
 * the command line.
 * @type {(tenant: string, serial?: number) => Promise<string>}
 */
async function saveExposure(tenant, serial) {
  const command = `\`keyfall exposure ${quoted(tenant)}${serial ? ` --serial ${serial}` : ""}\``;
  /** @type {(cursor: string) => Promise<ExposurePage>} */
  const pageAt = (cursor) =>
    get(`/tenants/${encodeURIComponent(tenant)}/exposure?cursor=${cursor}${serial ? `&serial=${serial}` : ""}`);
  let page = await pageAt("");
  const { job, since, lacks_marks, predates_restore, parts } = page;
  if (since === null || lacks_marks) return `This job is from before an upgrade. Run ${command}.`;
  /** @type {ListedVersion[]} */
  const listed = [];
  for (; ; page = await pageAt(page.next)) {
    const ids = idsIn(page.read_ids);
    listed.push(
      ...page.versions.map((version, nth) => ({ version, ids: [ids[nth] ?? [], version.chunks ?? []].flat() })),
    );
    if (listed.length > MAX_EXPOSED) return `The list is too long for a browser. Run ${command}.`;
    if (page.next === null) break;
  }
  const counted = listed.map(({ version }) => version).filter(({ late }) => !late);
  const found = counted.length;
  const certified = parts?.reduce((sum, part) => sum + part.versions, 0) ?? found;
  if (found !== certified)
    return `Nothing was saved: the certificate counts ${certified} versions, but the cluster lists ${found}. Run ${command}.`;
  if (parts && !(await matchesParts(counted, parts)))
    return `Nothing was saved: the cluster's list differs from the certificate's hashes. Run ${command}.`;
  const reads = await findReads(tenant, since, listed);
  const lines = listed.map((one) => ({ ...one.version, read: reads.include(one) }));
  const href = URL.createObjectURL(new Blob(lines.map(jsonLine)));
  element("a", {
    href,
    download: `exposure-${tenant}-${serial ? `certificate-${serial}` : `job-${job}`}.jsonl`,
  }).click();
  return [
    views.exposureSentence(lines, job, serial),
    lines.some(({ read }) => read === null)
      ? "The access log has gaps, or the cluster's clocks may have been behind, so more may have been read."
      : [],
    predates_restore ? "Control was restored since, so the audit may have lost reads." : [],
    parts ? "The list matches its certificate's hashes." : "No certificate has hashes of this list.",
  ]
    .flat()
    .join(" ");
}

/**
 * For what scans the catalog, and so runs only when it is asked for.
 * @param {(tenant: string) => Promise<string>} question
 */
function askOnce(question) {
  const [asked, { tenant }] = [current, current];
  if (tenant === undefined) return;
  const place = element("p", {}, "Asking the catalog…");
  if (questions.open++ === 0) show("data");
  byId("data").append(place);
  byId("data").scrollIntoView({ block: "nearest" });
  byId("questions").toggleAttribute("disabled", true);
  questions.last = questions.last.then(async () => {
    const answer = await question(tenant).catch((/** @type {Error} */ error) => error.message);
    byId("questions").toggleAttribute("disabled", --questions.open > 0);
    if (current === asked) place.replaceChildren(...withCommands(answer));
  });
}

/**
 * Clears what was shown of another tenant or job, or before a further revocation widened the job.
 * @type {(status: TenantStatus, keys: KeyInfo[]) => void}
 */
function turnTo({ tenant, job, active_version }, keys) {
  // Either answer may be the later one.
  const newestKey = Math.max(active_version, keys.at(-1)?.version ?? 0);
  if (current.tenant === tenant && current.job === job && current.newestKey === newestKey) return;
  if (current.tenant !== tenant) {
    show("audit", element("p", { className: "muted" }, "Reading the audit…"));
    audit.asked = undefined;
    if (current.tenant !== undefined) byId("job").scrollIntoView({ block: "nearest" });
  }
  current = { tenant, job, newestKey };
  show("data");
}

/** @type {(tenant: string) => Promise<TenantStatus>} */
const getJob = (tenant) => get(`/tenants/${encodeURIComponent(tenant)}`);

/**
 * The open jobs that most need an operator.
 * @param {TenantSummary[]} open
 */
async function urgentJobs(open) {
  /** @type {(tenant: string, phase: Phase, paused: boolean) => number} */
  const urgency = (tenant, phase, paused) => (patrol.blocked.has(tenant) ? 3 : paused ? 2 : Number(phase !== "proven"));
  const ranked = open.toSorted((a, b) => urgency(b.tenant, b.phase, b.paused) - urgency(a.tenant, a.phase, a.paused));
  const others = ranked.slice(JOBS_SHOWN);
  const from = patrol.next < others.length ? patrol.next : 0;
  patrol.next = from + JOBS_SHOWN;
  const asked = [...ranked.slice(0, JOBS_SHOWN), ...others.slice(from, patrol.next)];
  const jobs = await Promise.all(asked.map(({ tenant }) => getJob(tenant)));
  for (const job of jobs) patrol.blocked[views.isBlocked(job) ? "add" : "delete"](job.tenant);
  return jobs
    .toSorted((a, b) => urgency(b.tenant, b.phase, b.steering.paused) - urgency(a.tenant, a.phase, a.steering.paused))
    .slice(0, JOBS_SHOWN);
}

/**
 * The list of tenants leaves out those that are deleted, but each of those has a certificate.
 * @type {(filter: string, listed: TenantSummary[]) => Promise<TenantSummary[]>}
 */
async function deletedTenants(filter, listed) {
  if (filter === "" || Date.now() - (allCertificates?.askedMs ?? 0) > SLOW_REFRESH_MS) allCertificates = undefined;
  if (filter === "") return [];
  allCertificates ??= { askedMs: Date.now(), answer: get("/certificates") };
  const names = new Set((await allCertificates.answer.catch(() => [])).map(({ tenant }) => tenant));
  for (const { tenant } of listed) names.delete(tenant);
  return [...names].map((tenant) => ({ tenant, phase: "done", active_version: 0, paused: false, deletion: "emptied" }));
}

/**
 * Gives nothing if there is no such tenant.
 * @param {string} tenant
 * @returns {Promise<[TenantStatus, KeyInfo[], CertificateSummary[], Timeline] | undefined>}
 */
async function askAbout(tenant) {
  const name = encodeURIComponent(tenant);
  /** @type {[Promise<TenantStatus>, Promise<KeyInfo[]>, Promise<CertificateSummary[]>, Promise<Timeline>]} */
  const answers = [
    getJob(tenant),
    get(`/tenants/${name}/keys`),
    get(`/certificates?tenant=${name}`),
    get(`/tenants/${name}/timeline`),
  ];
  return Promise.all(answers).catch(unlessNotFound);
}

/** @param {unknown} error */
function unlessNotFound(error) {
  // To a token that is limited to one tenant, no other exists.
  if (error instanceof Error && (error.cause === 404 || error.cause === 403)) return undefined;
  throw error;
}

/**
 * Asks again when the search or the job has changed, and otherwise seldom. It holds up no other figure.
 * @param {TenantStatus} job
 */
async function loadAudit({ tenant, phase, active_version, steering }) {
  const orders = String(auditKind.value === "orders");
  const [text, cursor] = [auditText.value.trim(), audit.cursors.at(-1) ?? ""];
  const query = new URLSearchParams({ tenant, orders, text, cursor, limit: String(AUDIT_ENTRIES) });
  const asked = JSON.stringify([String(query), phase, active_version, steering]);
  if (asked === audit.asked && Date.now() - (audit.askedMs ?? 0) < SLOW_REFRESH_MS) return;
  const askedAt = new Date();
  Object.assign(audit, { asked, askedMs: askedAt.getTime() });
  /** @type {[AuditPage | Error, unknown[]]} */
  const [page, archived] = await Promise.all([
    get(`/audit/newest?${query}`).catch((error) => error),
    get("/audit/archived").catch(() => []),
  ]);
  if (asked !== audit.asked) return;
  if (page instanceof Error) return show("audit", element("p", { className: "alert" }, page.message));
  audit.next = page.next;
  [newer.disabled, older.disabled] = [audit.cursors.length === 0, page.next === null];
  views.showAudit(page.entries, askedAt, tenant, archived.length > 0, text !== "");
}

/** @param {() => boolean} overtaken */
async function load(overtaken) {
  /** @type {[ClusterStatus | undefined, TenantSummary[], NodeInfo[] | undefined]} */
  const [cluster, tenants, nodes = []] = await Promise.all([
    ofCluster("/status"),
    get("/tenants"),
    ofCluster("/nodes"),
  ]);
  tenants.sort((a, b) => Number(views.isBusy(b)) - Number(views.isBusy(a)));
  const open = tenants.filter(views.isBusy);
  defaultTenant ??= tenants[0]?.tenant;
  const chosen = chosenTenant() ?? defaultTenant;
  const filter = filterInput.value.trim();
  const [jobs, details, foundKey, deleted] = await Promise.all([
    urgentJobs(open),
    chosen ? askAbout(chosen) : undefined,
    views.isFingerprint(filter) ? get(`/keys/${filter}`).catch(unlessNotFound) : undefined,
    deletedTenants(filter, tenants),
  ]);
  if (overtaken()) return;

  views.showAttention(cluster, jobs, open.length);
  if (cluster) views.showCluster(cluster);
  byId("summary").hidden = byId("node-card").hidden = !cluster;
  tenantPage = views.showTenants([...tenants, ...deleted], filter, chosen, tenantPage, !cluster);
  views.showFoundKey(foundKey, views.isFingerprint(filter));
  showNodes(nodes, details?.[0], nodeFilter.value);
  byId("tenant").hidden = !details;
  if (details) {
    const [job, keys, certificates, timeline] = details;
    views.showJob(
      job,
      cluster?.time ?? new Date().toISOString(),
      jobs.some(({ tenant }) => tenant === chosen),
    );
    showTimeline(timeline);
    views.showKeys(keys);
    views.showCertificates(certificates, saveCertificate, (serial) =>
      askOnce((tenant) => saveExposure(tenant, serial)),
    );
    turnTo(job, keys);
    loadAudit(job);
  }
  byId("no-such-tenant").textContent = `No tenant is named “${chosen}”.`;
  byId("no-such-tenant").hidden = !chosen || details !== undefined;
  byId("status").hidden = false;
  const keyNodes = nodes.filter(({ kind, state }) => kind !== "storage" && state !== "evicted");
  shown = { at: new Date(), keyNodes };
  waitingSinceMs = Date.now();
  const leader = cluster ? `Led by ${cluster.leader}. ` : "";
  byId("updated").textContent = `${leader}Updated ${new Date().toISOString().slice(11, 19)} UTC`;
}

/** @param {string[]} cursors */
function searchAudit(cursors) {
  audit = { cursors };
  refresh();
}

/** @param {number} page */
function turnTenantsTo(page) {
  tenantPage = page;
  refresh();
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++round;
  const overtaken = () => mine !== round;
  if (token === undefined) return showTrouble();
  const error = await load(overtaken).catch((/** @type {unknown} */ error) => error);
  if (overtaken()) return;
  trouble = error;
  showTrouble();
  if (token !== undefined) timer = window.setTimeout(refresh, REFRESH_MS);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  // No token has a character that a header cannot carry, but the server should be the one to say so.
  token = tokenInput.value.trim().replace(/[^ -~]/g, "?");
  history.replaceState(null, "");
  tokenInput.value = "";
  waitingSinceMs = Date.now();
  refresh();
});
byId("sign-out").addEventListener("click", () => signOut());
// A browser may keep a page that was left, and bring it back as it was.
addEventListener("pagehide", () => {
  token = undefined;
  document.body.hidden = true;
});
addEventListener("pageshow", ({ persisted }) => persisted && signOut());
filterInput.addEventListener("input", () => turnTenantsTo(0));
byId("tenants-previous").addEventListener("click", () => turnTenantsTo(tenantPage - 1));
byId("tenants-next").addEventListener("click", () => turnTenantsTo(tenantPage + 1));
nodeFilter.addEventListener("input", refresh);
byId("count").addEventListener("click", () =>
  askOnce(async (tenant) => views.usageSentence(await get(`/tenants/${encodeURIComponent(tenant)}/usage`))),
);
byId("exposure").onclick = onFirstClick(() => askOnce(saveExposure));
auditKind.addEventListener("change", () => searchAudit([]));
auditText.addEventListener("input", () => searchAudit([]));
newer.addEventListener("click", () => searchAudit(audit.cursors.slice(0, -1)));
older.addEventListener("click", () => audit.next && searchAudit([...audit.cursors, audit.next]));
onChoice(() => {
  // The cluster may not answer before the token has gone.
  if (shown.at) chosenTenant();
  searchAudit([]);
});
setInterval(checkHealth, REFRESH_MS);
setInterval(showTrouble, REFRESH_MS);
refresh();
