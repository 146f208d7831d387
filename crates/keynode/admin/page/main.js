// Signs in, then asks the admin API for the state of the cluster every second. It changes nothing.

import { WINDOW_MS, drawChart } from "./chart.js";
import { byId, bytes, element } from "./dom.js";
import * as views from "./views.js";

const REFRESH_MS = 1000;
const ANSWER_TIMEOUT_MS = 20_000;
const LATENCY_TARGET_MS = 50;
const AUDIT_ENTRIES = 8;
const TOKEN = "keyfall-token";

const tokenInput = /** @type {HTMLInputElement} */ (byId("token"));
const filterInput = /** @type {HTMLInputElement} */ (byId("filter"));

/** @type {{tenant?: string, rate: Sample[], latency: Sample[]}} */
let history = { rate: [], latency: [] };
/** Counts refreshes, so that one that was overtaken shows nothing. */
let round = 0;
let timer = 0;

/** @param {string} path */
async function request(path) {
  const response = await fetch(`/v1${path}`, {
    headers: { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` },
    signal: AbortSignal.timeout(ANSWER_TIMEOUT_MS),
  }).catch(() => {
    throw new Error("This key node does not answer. Any other key node serves the same page.");
  });
  if (response.status === 401) sessionStorage.removeItem(TOKEN);
  if (!response.ok) throw new Error((await response.json()).message);
  return response;
}

/** @type {<T>(path: string) => Promise<T>} */
const get = async (path) => (await request(path)).json();

/** @param {unknown} [error] */
function showTrouble(error) {
  byId("trouble").hidden = !error;
  byId("trouble").textContent = error instanceof Error ? error.message : "";
  const signedIn = sessionStorage.getItem(TOKEN) !== null;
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
    showTrouble(error);
  }
}

/** @param {TenantStatus} job */
function chart(job) {
  if (history.tenant !== job.tenant) history = { tenant: job.tenant, rate: [], latency: [] };
  const timeMs = Date.now();
  /** @type {(samples: Sample[], value: number) => Sample[]} */
  const extend = (samples, value) => [...samples.filter((s) => timeMs - s.timeMs < WINDOW_MS), { timeMs, value }];
  history.rate = extend(history.rate, job.phase === "sweeping" ? job.bytes_per_s : 0);
  history.latency = extend(history.latency, job.foreground_p99_us / 1000);
  drawChart("rate-chart", history.rate, {
    title: "Sweep, all nodes",
    format: (rate) => `${bytes(rate)}/s`,
    leastTop: 1e6,
  });
  drawChart("latency-chart", history.latency, {
    title: `Foreground p99, worst node (target ${LATENCY_TARGET_MS} ms)`,
    format: (ms) => `${Number(ms.toFixed(1))} ms`,
    leastTop: LATENCY_TARGET_MS + 1,
    limit: LATENCY_TARGET_MS,
  });
}

/**
 * @param {string} tenant
 * @returns {Promise<[TenantStatus, KeyInfo[], CertificateSummary[], {entries: AuditEntry[]}]>}
 */
function askAbout(tenant) {
  const name = encodeURIComponent(tenant);
  return Promise.all([
    get(`/tenants/${name}`),
    get(`/tenants/${name}/keys`),
    get(`/certificates?tenant=${name}`),
    get(`/audit/newest?tenant=${name}&limit=${AUDIT_ENTRIES}`),
  ]);
}

/** @param {() => boolean} overtaken */
async function load(overtaken) {
  /** @type {[ClusterStatus, TenantSummary[], NodeInfo[]]} */
  const [cluster, tenants, nodes] = await Promise.all([get("/status"), get("/tenants"), get("/nodes")]);
  tenants.sort((a, b) => Number(views.isOpen(b.phase)) - Number(views.isOpen(a.phase)));
  const wanted = new URLSearchParams(location.hash.slice(1)).get("tenant") ?? history.tenant;
  const chosen = (tenants.find(({ tenant }) => tenant === wanted) ?? tenants[0])?.tenant;
  const details = chosen === undefined ? undefined : await askAbout(chosen);
  if (overtaken()) return;

  views.showCluster(cluster);
  views.showTenants(tenants, filterInput.value, chosen);
  views.showNodes(nodes, details?.[0]);
  if (details) {
    const [job, keys, certificates, audit] = details;
    views.showJob(job);
    chart(job);
    views.showKeys(keys);
    views.showCertificates(certificates, saveCertificate);
    views.showAudit(audit.entries, job.tenant);
  }
  byId("tenant").hidden = !details;
  byId("status").hidden = false;
  byId("updated").textContent = `Led by ${cluster.leader}. Updated ${new Date().toISOString().slice(11, 19)} UTC`;
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++round;
  const overtaken = () => mine !== round;
  if (sessionStorage.getItem(TOKEN) === null) return showTrouble();
  const error = await load(overtaken).catch((/** @type {unknown} */ error) => error);
  if (overtaken()) return;
  showTrouble(error);
  if (sessionStorage.getItem(TOKEN) !== null) timer = window.setTimeout(refresh, REFRESH_MS);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN, encodeURIComponent(tokenInput.value.trim()));
  tokenInput.value = "";
  refresh();
});
byId("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN);
  location.reload();
});
filterInput.addEventListener("input", refresh);
addEventListener("hashchange", refresh);
refresh();
