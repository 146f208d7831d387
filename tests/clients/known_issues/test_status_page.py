"""What an operator reads on the status page, in Chromium."""

from __future__ import annotations

import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from urllib.parse import quote

from playwright.sync_api import Error, Page, sync_playwright

from .lab import Lab
from .verdicts import NotSetUp, expect, need, require, within


@contextmanager
def page_of(lab: Lab, tenant: str) -> Iterator[Page]:
    chromium = shutil.which("chromium")
    need(chromium, "Chromium")
    try:
        with sync_playwright() as playwright:
            browser = playwright.chromium.launch(executable_path=chromium, args=["--disable-quic"])
            page = browser.new_page(ignore_https_errors=True)
            page.goto(f"{lab.process('key-1')['admin_url']}/#tenant={quote(tenant)}")
            page.get_by_label("Admin token").fill(lab.token)
            page.get_by_role("button", name="Sign in").click()
            page.locator("#audit code").first.wait_for()
            yield page
    except Error as error:
        raise NotSetUp(error.message) from error


def await_text(page: Page, part: str, text: str) -> str:
    """Returns all that the part says."""
    page.locator(part).filter(has_text=text).wait_for()
    return page.inner_text(part)


def await_proof(lab: Lab, tenant: str) -> None:
    require(within(30, lambda: lab.admin("status", tenant)["phase"] == "proven"), "a slow job")


def test_proven_jobs_hide_none_that_is_blocked(lab: Lab) -> None:
    lab.found()
    proven = [f"proven-{n}" for n in range(5)]
    lab.order("tenant", "create", *proven, "stuck")
    lab.order("key", "revoke", *proven, "--yes")
    for tenant in proven:
        await_proof(lab, tenant)
    lab.dev("stop", "storage-3")
    lab.begin_job("stuck")
    require(within(20, lambda: "node-down" in lab.blockers("stuck")), "the job is not blocked")

    with page_of(lab, proven[0]) as page:
        shown = page.inner_text("#attention")
    expect("stuck" in shown, f"the open jobs are shown as: {shown}")


def test_a_search_of_the_audit_finds_what_its_rows_show(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(1)
    lab.order("reprotect", "acme", "--yes")

    with page_of(lab, "acme") as page:
        page.get_by_label("Kind of entry").select_option("all")
        await_text(page, "#audit", "sweep")
        with page.expect_response("**/audit/newest?*text=sweep*") as search:
            page.get_by_label("Find entries").fill("sweep")
        found = search.value.text()
    expect("sweep" in found, f"a search for `sweep` gives {found}")


def test_an_archived_audit_is_not_shown_as_empty(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    lab.order("audit", "archive", lab.scratch / "archive", "--node", lab.config("key-1"), "--yes")
    require(within(20, lambda: not lab.audit("acme")), "the entries stayed")

    with page_of(lab, "acme") as page:
        shown = page.inner_text("#audit")
    expect("archive" in shown, f"the audit is shown as: {shown}")


def test_one_tenants_audit_is_not_left_under_another(lab: Lab) -> None:
    lab.found()
    first_key = lab.bucket("first").tenant.access_key
    lab.bucket("second")

    with page_of(lab, "first") as page:
        await_text(page, "#audit", first_key)
        page.route("**/audit/newest?*", lambda _: None)  # No answer comes.
        page.get_by_role("link", name="second").click()
        await_text(page, "#job", "second")
        shown = page.inner_text("#audit")
    expect(first_key not in shown, "the first tenant's entries are under the second's name")


def test_a_schedule_for_one_version_is_not_shown_for_two(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    lab.order("key", "rotate", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    await_proof(lab, "acme")
    lab.order("key", "destroy", "acme", "--version", "1", "--after", "7d", "--yes")

    with page_of(lab, "acme") as page:
        shown = await_text(page, "#job", "Nothing needs")
    expect("1, 2 any more. Destruction is set for" not in shown, shown)


def test_a_retired_key_is_not_dated_from_when_it_was_made(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    made = lab.admin("key", "list", "acme")[0]["created_at"][11:19]
    time.sleep(2)
    lab.order("key", "rotate", "acme")

    with page_of(lab, "acme") as page:
        row = page.locator("#keys tr").filter(has_text="retired").inner_text()
        is_since = "Since" in page.inner_text("#keys")
    expect(not (is_since and made in row), f"it was made at {made}, and its row is: {row}")


def test_a_deleted_tenant_is_found_by_name(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "acme", "leaver")
    lab.order("tenant", "delete", "leaver", "--yes")

    with page_of(lab, "acme") as page:
        page.get_by_label("Find a tenant").fill("leaver")
        page.locator("#tenants").filter(has_not_text="acme").wait_for()
        shown = page.inner_text("#tenants")
    expect("leaver" in shown, f"the search gives: {shown}")


def test_a_fingerprint_that_is_found_is_not_also_called_unknown(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")

    with page_of(lab, "acme") as page:
        page.get_by_label("Find a tenant").fill(lab.admin("key", "list", "acme")[0]["fingerprint"])
        await_text(page, "#found-key", "version 1")
        shown = page.inner_text("#tenants")
    expect("No tenant" not in shown, f"below the key it says: {shown}")


def test_the_summary_of_an_exposure_goes_with_its_job(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    bucket.store(3)
    lab.order("reprotect", "acme", "--yes")

    with page_of(lab, "acme") as page:
        page.get_by_role("button", name="Save the list").click()
        await_text(page, "#data", "3 object versions")
        bucket.store(5)
        lab.order("reprotect", "acme", "--yes")
        await_text(page, "#job", "Version 3 is active")
        shown = page.inner_text("#data")
    expect("3 object versions" not in shown, f"the second job exposed 5, and it says: {shown}")


def test_a_suggested_command_keeps_the_blanks_in_a_name(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "two  blanks")

    with page_of(lab, "two  blanks") as page:
        shown = page.inner_text("#job code")
    expect("two  blanks" in shown, f"the command is shown as: {shown}")


def test_a_pause_leaves_a_deadline_at_risk(lab: Lab) -> None:
    lab.found("job_deadline=5m")
    lab.bucket("acme").store(100, 200_000)
    lab.order("sweep", "limit", "acme", "20kB")
    lab.begin_job("acme")

    with page_of(lab, "acme") as page:
        await_text(page, "#job", "is at risk")
        lab.order("sweep", "pause", "acme")
        shown = await_text(page, "#job", "Paused")
    expect("is at risk" in shown, f"once paused, it says: {shown}")


def test_a_job_that_only_waits_for_a_dead_node_is_not_shown_as_rewriting(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(3)
    lab.dev("stop", "storage-3")
    lab.begin_job("acme")
    require(within(20, lambda: lab.admin("status", "acme")["nodes_clean"] == 2), "a slow sweep")

    with page_of(lab, "acme") as page:
        shown = page.inner_text("#job")
    expect("Rewriting" not in shown, shown)
