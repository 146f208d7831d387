// Drives the status page in headless Chromium, against a dev cluster with a job under way.
//
// KEYFALL names the binary, CHROMIUM the browser and KEYFALL_TEST_PORT the lowest port.
// With SCREENSHOT set, saves a picture of the page there.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";

const binary = process.env.KEYFALL ?? join(import.meta.dirname, "../../../../target/debug/keyfall");
const dir = mkdtempSync(join(tmpdir(), "keyfall-page-"));
const env = { ...process.env, KEYFALL_CONFIG: join(dir, "admin.toml") };
const MARKUP = "<img src=x onerror=alert(1)>";
const PORTS_PER_CLUSTER = 36;

/** @param {string} line */
const keyfall = (line) => execFileSync(binary, line.split(" "), { cwd: dir, env, encoding: "utf8", stdio: "pipe" });

/**
 * @param {number} port
 * @returns {Promise<boolean>}
 */
const isFree = (port) =>
  new Promise((resolve) => {
    const probe = createServer().on("error", () => resolve(false));
    probe.listen(port, "127.0.0.1", () => probe.close(() => resolve(true)));
  });

async function freePorts() {
  for (let first = Number(process.env.KEYFALL_TEST_PORT ?? 25000); ; first += PORTS_PER_CLUSTER) {
    const free = await Promise.all(Array.from({ length: PORTS_PER_CLUSTER }, (_, index) => isFree(first + index)));
    if (free.every(Boolean)) return first;
  }
}

/** @type {import("playwright-core").Browser} */
let browser;
/** @type {{name: string, pid: number, admin_url: string, s3_url?: string}[]} */
let nodes;

before(async () => {
  nodes = JSON.parse(keyfall(`dev up --dir . --nodes 9 --port ${await freePorts()} --json`));
  keyfall("tenant create acme globex initech umbrella");
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
});

// An open page goes on asking every second.
afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

after(async () => {
  await browser?.close();
  keyfall("dev down --dir .");
  rmSync(dir, { recursive: true });
});

const keyNode = () => nodes.find(({ name }) => name === "key-1") ?? assert.fail();

/** @param {string} [token] */
async function signIn(token = readFileSync(env.KEYFALL_CONFIG, "utf8").match(/kfa_\w+/)?.[0]) {
  // The browser does not have this cluster's own CA.
  const context = await browser.newContext({ ignoreHTTPSErrors: true, viewport: { width: 1360, height: 860 } });
  context.setDefaultTimeout(90_000);
  const page = await context.newPage();
  page.on("pageerror", assert.ifError);
  await page.goto(keyNode().admin_url);
  await page.getByLabel("Admin token").fill(token ?? "");
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}

test("a wrong token shows nothing of the cluster", async () => {
  const page = await signIn("wrong");
  await page.getByText("the admin token is unknown").waitFor();
  assert.doesNotMatch(await page.content(), /globex|storage-1/);
});

test("a tenant's own token shows that tenant alone", async () => {
  keyfall("admin-token add dana --dir . --role viewer --tenant initech");
  const page = await signIn(readFileSync(join(dir, "admin-dana.toml"), "utf8").match(/kfa_\w+/)?.[0]);
  await page.locator("#job").getByText("No key has been revoked").waitFor();
  assert.doesNotMatch(await page.content(), /globex|storage-1/);
  assert.equal(await page.locator("#trouble").isVisible(), false);
});

test("a token is sent as it was typed", async () => {
  const page = await signIn("wrong");
  await page.getByText("the admin token is unknown").waitFor();
  const sent = page.waitForRequest((request) => request.url().includes("/v1/"));
  await page.getByLabel("Admin token").fill("a+b/c=");
  await page.getByRole("button", { name: "Sign in" }).click();
  assert.equal((await sent).headers().authorization, "Bearer a+b/c=");
});

test("a job is shown from its sweep, through a blocker, to its certificate", async (t) => {
  keyfall("reprotect acme --yes");
  writeFileSync(join(dir, "acme.json"), keyfall("tenant create acme --json"));
  /** @param {string} node */
  const target = (node) =>
    `--endpoint ${nodes.find(({ name }) => name === node)?.s3_url} --credentials acme.json --objects 600`;
  // A gateway favours its own disk, and another node may get so little that it is clean before it is killed.
  keyfall(`bench preload ${target("storage-7")}`);
  const load = spawn(binary, `bench run ${target("storage-1")} --reads 60 --writes 5 --duration 10m`.split(" "), {
    cwd: dir,
    stdio: "ignore",
  });
  t.after(() => load.kill());
  keyfall("sweep limit acme 500kB");
  const page = await signIn();
  await page.locator("#tenants").getByRole("link", { name: "acme" }).click();
  await page.locator("#job").getByText("Version 2 is active").waitFor();
  keyfall("reprotect acme --again --no-wait --yes");
  await page.locator("#job").getByText("Rewriting the data under version 2").waitFor();
  await page
    .locator("#job")
    .getByText(/Slowest: storage-\d/)
    .waitFor();
  const sample = page.locator("#rate-chart .sample", { hasText: /rate [\d.]+ MB\/s/ });
  await sample.first().waitFor();

  keyfall("dev stop storage-7 --kill --dir .");
  await page.locator("#attention .job code").getByText("keyfall node evict storage-7").selectText();
  const progress = await page.locator("#attention .job p").first().innerText();
  await page.locator("#attention").getByText(progress).waitFor({ state: "detached" });
  assert.equal(await page.evaluate(() => String(getSelection())), "keyfall node evict storage-7");
  // The time left counts the wait until the dead node's eviction begins.
  assert.match(progress, /about \d+ min to go/);
  // On a busy machine another node may truly be limping.
  assert.match(await page.locator(".node.bad", { hasNotText: "limping" }).innerText(), /storage-7\s+down/);
  await page.getByLabel("Kind of entry").selectOption("all");
  await page.locator("#audit").getByText("custodian-unwrap").first().waitFor();
  if (process.env.SCREENSHOT)
    await page.waitForTimeout(12_000).then(() => page.screenshot({ path: process.env.SCREENSHOT, fullPage: true }));

  keyfall("dev start storage-7 --dir .");
  keyfall("sweep limit acme none");
  await page.locator("#job").getByText("Version 3 is active").waitFor();
  await page.getByRole("button", { name: "JSON" }).nth(1).waitFor();
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "JSON" }).first().click(),
  ]);
  assert.match(keyfall(`certificate verify ${await download.path()} --ca ca.pem`), /^Valid/);
  const [printable] = await Promise.all([
    page.context().waitForEvent("page"),
    page.getByRole("button", { name: "Print" }).first().click(),
  ]);
  await printable.getByText("Key version 2 of tenant acme is destroyed").waitFor();
});

test("a page that is opened after a job has its charts", async () => {
  keyfall("sweep pause acme");
  const page = await signIn();
  await page
    .locator("#latency")
    .getByText(/worst ten seconds: reads \d/)
    .waitFor();
  await page
    .locator("#latency-chart .sample", { hasText: /reads [\d.]+ ms, writes/ })
    .first()
    .waitFor();
  assert.equal(await page.locator("#job .badge").innerText(), "done");
});

test("a cluster whose keys are in no backup is warned of that", async () => {
  const page = await signIn();
  await page.locator("#attention strong").getByText("no-backup").waitFor();
});

test("names stay text", async () => {
  const page = await signIn();
  await page.route("**/v1/tenants/*", async (route) => {
    const status = await (await route.fetch()).json();
    const blockers = [{ kind: "no-good-copy", node: null, object: MARKUP, advice: `\`${MARKUP}\`` }];
    await route.fulfill({ json: { ...status, tenant: MARKUP, blockers } });
  });
  await page.locator("#blockers strong").getByText(MARKUP).waitFor();
  await page.locator("#job h2").getByText(MARKUP).waitFor();
  assert.equal(await page.locator("img").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("on a phone, who revoked a key and when is found behind any number of newer entries", async () => {
  for (let order = 0; order < 20; order++) keyfall("sweep resume acme");
  const page = await signIn();
  await page.locator("#tenants").getByRole("link", { name: "acme" }).click();
  await page.setViewportSize({ width: 390, height: 740 });
  const audit = page.locator("#audit");
  await audit.getByText("sweep-resume").first().waitFor();
  const revokedAt = JSON.parse(keyfall("key list acme --json"))[1].revoked_at.slice(0, 19).replace("T", " ");
  await page.locator("#keys tr", { hasText: "destroyed" }).getByText(`${revokedAt} by admin`).waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  if (process.env.SCREENSHOT) await page.locator("#keys").screenshot({ path: `${process.env.SCREENSHOT}.keys.png` });
  await page.getByRole("button", { name: "Older" }).click();
  await audit.getByText("revoke", { exact: true }).first().waitFor();
  assert.doesNotMatch(await audit.innerText(), /unwrap/);
  await page.getByLabel("Find entries").fill("REVOKE");
  await audit.getByText("sweep-resume").first().waitFor({ state: "detached" });
  assert.match(await audit.innerText(), /admin\s+revoke\s+version 2.*admin\s+revoke\s+version 1/s);
  assert.match(await audit.innerText(), /^As of \d\d:\d\d:\d\d UTC/);
  await page.getByLabel("Find entries").fill("version 1 admin");
  await audit.getByText("version 2", { exact: true }).first().waitFor({ state: "detached" });
  assert.match(await audit.innerText(), /revoke\s+version 1/);
  await page.getByLabel("Find entries").fill(revokedAt);
  await audit.getByText("version 2", { exact: true }).first().waitFor();

  await page.locator("#tenants").getByRole("link", { name: "initech" }).click();
  const top = (await page.locator("#job h2", { hasText: "initech" }).boundingBox())?.y ?? -1;
  assert.ok(top >= 0 && top < 740);
});

test("a key's fingerprint leads to its tenant, its usage and what was exposed", async () => {
  const page = await signIn();
  await page.getByLabel("Find a tenant").fill(JSON.parse(keyfall("key list acme --json"))[1].fingerprint);
  await page.locator("#found-key", { hasText: "version 2 of acme" }).getByRole("link").click();
  await page.getByRole("button", { name: "Count its objects" }).click();
  await page.locator("#data").getByText("Quota: none").waitFor();
  let downloads = 0;
  page.on("download", () => downloads++);
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "exposed objects" }).dblclick(),
  ]);
  /** @param {string} lines */
  const keys = (lines) =>
    lines
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line))
      .map(({ key, read }) => ({ key, read }));
  const saved = keys(readFileSync(await download.path(), "utf8"));
  assert.ok(saved.length >= 600 && saved.some(({ read }) => read));
  assert.deepEqual(saved, keys(keyfall("exposure acme --json")));
  await page.locator("#data").getByText("The list matches its certificate's hashes.").waitFor();
  await page.getByLabel("Find a tenant").fill("0".repeat(32));
  await page.getByText("has that fingerprint").waitFor();
  assert.deepEqual([downloads, download.suggestedFilename()], [1, "exposure-acme-job-2.jsonl"]);

  const [earlier] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Exposure" }).last().click(),
  ]);
  await page.locator("#data").getByText("Job 1, of certificate 1, lists 0 object versions").waitFor();
  assert.equal(earlier.suggestedFilename(), "exposure-acme-certificate-1.jsonl");
  assert.doesNotMatch(await page.locator("#data").innerText(), /may have been read/);
});

test("on a phone a blocked job comes first, and a name finds its own tenant", async () => {
  keyfall(`tenant create x ${Array.from({ length: 16 }, (_, index) => `a${index}x`).join(" ")}`);
  const name = "it's `x` corp";
  execFileSync(binary, ["tenant", "create", name], { env });
  keyfall("dev stop storage-9 --kill --dir .");
  keyfall("settings set job_deadline=1s");
  keyfall("reprotect umbrella --no-wait --yes");
  const page = await signIn();
  await page.setViewportSize({ width: 390, height: 740 });
  const advice = page.locator("#attention .job code").getByText("keyfall node evict storage-9");
  assert.ok(((await advice.boundingBox())?.y ?? Infinity) < 600);
  await page.locator("#job").getByText("unknown on 1 disk").waitFor();
  await page.locator("#job").getByText("has passed").waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  if (process.env.SCREENSHOT) await page.screenshot({ path: `${process.env.SCREENSHOT}.phone.png`, fullPage: true });

  await page.getByLabel("Find a tenant").fill("x");
  await page.locator("#tenants").getByRole("link", { name: "x", exact: true }).waitFor();
  await page.goto(`${keyNode().admin_url}/#${new URLSearchParams({ tenant: name })}`);
  await page.locator("#job code").getByText("keyfall reprotect 'it'\\''s `x` corp'").waitFor();
  await page.goto(`${keyNode().admin_url}/#tenant=nobody`);
  await page.getByText("No tenant is named “nobody”").waitFor();
  assert.equal(await page.locator("#tenant").isVisible(), false);

  keyfall("dev start storage-9 --dir .");
  keyfall("tenant delete globex --yes");
  await page.goto(`${keyNode().admin_url}/#tenant=globex`);
  await page.getByText("This tenant is deleted").waitFor();
});

test("a deleted tenant keeps its own audit when its name is used again", async () => {
  const { fingerprint } = JSON.parse(keyfall("key list globex --json"))[0];
  keyfall("tenant create globex");
  const page = await signIn();
  await page.getByLabel("Find a tenant").fill(fingerprint);
  await page.locator("#found-key").getByRole("link").click();
  await page.getByText("This tenant is deleted").waitFor();
  await page.locator("#audit code").getByText("keyfall audit list 'globex (deleted").waitFor();
  assert.match(await page.locator("#audit").innerText(), /delete-tenant/);
  await page.getByLabel("Find a tenant").fill("globex");
  await page.locator("#tenants").getByRole("link", { name: "globex (deleted" }).waitFor();
  await page.goBack();
  await page.getByText("This tenant is deleted").waitFor({ state: "detached" });
});

test("tenants come in pages, and a long name hides no column", async () => {
  keyfall(`tenant create ${"z".repeat(120)}`);
  const page = await signIn();
  await page.getByRole("button", { name: "Next" }).click();
  await page.locator("#tenants").getByText("zzz").waitFor();
  assert.ok(await page.locator("#tenants").evaluate((list) => list.scrollWidth <= list.clientWidth));
});

test("of a thousand nodes, those come first that need a look", async () => {
  const page = await signIn();
  await page.route("**/v1/nodes", async (route) => {
    const healthy = { ...(await (await route.fetch()).json()).at(-1), foreground_p99_us: 0, groups_unfilled: 0 };
    const json = Array.from({ length: 996 }, (_, index) => ({ ...healthy, name: `node-${index}` }));
    const disks = [true, false, true].map((up, index) => ({ ...healthy, name: `server/${index}`, up }));
    json.push({ ...healthy, name: "server", disks });
    json.push({ ...healthy, name: "stalling", foreground_p99_us: 1_800_000 });
    json.push({ ...healthy, name: "frozen", silent_s: 4, settled: false }, { ...healthy, name: "dead", up: false });
    await route.fulfill({ json });
  });
  await page.getByText("Not shown: 991 up").waitFor();
  assert.match(
    await page.locator("#nodes").innerText(),
    /^server\s+in trouble.*frozen\s+silent 4 s\s+dead\s+down.*stalling\s+p99 1800 ms/s,
  );
  await page.getByText("2 of 3 disks up").click();
  await page.getByText("server/1: down").waitFor();
  await page.getByLabel("Find a node").fill("node-995");
  await page.locator("#nodes").getByText("node-995").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a routine job is marked as one, and is given no earlier leak's list", async () => {
  writeFileSync(join(dir, "hooli.json"), keyfall("tenant create hooli --json"));
  // A job with no data would end in spite of the pause.
  const endpoint = nodes.find(({ name }) => name === "storage-1")?.s3_url;
  keyfall(`bench preload --endpoint ${endpoint} --credentials hooli.json --objects 5`);
  keyfall("reprotect hooli --yes");
  keyfall("sweep pause hooli");
  keyfall("key rekey hooli --yes --no-wait");
  const page = await signIn();
  let downloads = 0;
  page.on("download", () => downloads++);
  await page.getByLabel("Find a tenant").fill("hooli");
  await page.locator("#tenants").getByRole("link", { name: "hooli" }).click();
  await page.locator("#job h2", { hasText: "hooli" }).getByText("routine").waitFor();
  keyfall("sweep resume hooli");
  await page.locator("#certificates").getByText("routine").waitFor();
  assert.equal(await page.locator("#certificates").getByRole("button", { name: "Exposure" }).count(), 1);
  await page.getByRole("button", { name: "exposed objects" }).click();
  await page.getByText(/job \d+ has no list/).waitFor();
  assert.equal(downloads, 0);
});

test("the figures of a frozen key node are marked as old, wherever the page is scrolled", async (t) => {
  const page = await signIn();
  await page.setViewportSize({ width: 390, height: 740 });
  await page.locator("#nodes .node").last().scrollIntoViewIfNeeded();
  process.kill(keyNode().pid, "SIGSTOP");
  t.after(() => process.kill(keyNode().pid, "SIGCONT"));
  const warning = page.getByText("These figures are old");
  assert.ok(Math.abs((await warning.boundingBox())?.y ?? Infinity) < 100);
  const other = await page.getByRole("link", { name: "key-2" }).getAttribute("href");
  assert.equal(other, `${nodes.find(({ name }) => name === "key-2")?.admin_url}/`);
  if (process.env.SCREENSHOT) await page.screenshot({ path: `${process.env.SCREENSHOT}.old.png` });
  process.kill(keyNode().pid, "SIGCONT");
  await warning.waitFor({ state: "hidden" });
});

test("so are those of a key node that has no leader, or is dead", async () => {
  const page = await signIn();
  await page.locator("#nodes .node").last().waitFor();
  keyfall("dev stop key-2 --kill --dir .");
  keyfall("dev stop key-3 --kill --dir .");
  const warning = page.getByText("These figures are old");
  await warning.waitFor();
  for (const each of [page, await signIn()]) await each.getByText("Start those that are down").waitFor();
  keyfall("dev start key-2 --no-wait --dir .");
  keyfall("dev start key-3 --dir .");
  await warning.waitFor({ state: "hidden" });
  keyfall("dev stop key-1 --kill --dir .");
  await warning.waitFor();
});
