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
import { after, before, test } from "node:test";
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
  keyfall("sweep limit acme 1MB");
  const page = await signIn();
  await page.locator("#tenants").getByRole("link", { name: "acme" }).click();
  await page.locator("#job").getByText("Version 2 is active").waitFor();
  keyfall("reprotect acme --again --no-wait --yes");
  await page.locator("#job").getByText("Rewriting the data under version 2").waitFor();
  await page.locator("#rate-chart figcaption").getByText("MB/s").waitFor();

  keyfall("dev stop storage-7 --kill --dir .");
  await page.locator("#attention .job code").getByText("keyfall node evict storage-7").waitFor();
  assert.match(await page.locator(".node.bad").innerText(), /storage-7\s+down/);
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
});

test("a key's fingerprint leads to its tenant, its usage and what was exposed", async () => {
  const page = await signIn();
  await page.getByLabel("Find a tenant").fill(JSON.parse(keyfall("key list acme --json"))[1].fingerprint);
  await page.locator("#found-key", { hasText: "version 2 of acme" }).getByRole("link").click();
  await page.getByRole("button", { name: "Count its objects" }).click();
  await page.locator("#data").getByText("Quota: none").waitFor();
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "exposed objects" }).click(),
  ]);
  /** @param {string} lines */
  const keys = (lines) =>
    lines
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line).key);
  const saved = keys(readFileSync(await download.path(), "utf8"));
  assert.ok(saved.length >= 600);
  assert.deepEqual(saved, keys(keyfall("exposure acme --json")));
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
  await page.locator("#job").getByText("unknown on 1 node").waitFor();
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
  keyfall("dev start key-2 --no-wait --dir .");
  keyfall("dev start key-3 --dir .");
  await warning.waitFor({ state: "hidden" });
  keyfall("dev stop key-1 --kill --dir .");
  await warning.waitFor();
});
