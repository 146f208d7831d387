"""Figures on the status page that differ from the commands'."""

from __future__ import annotations

import json

from playwright.sync_api import Route

from .lab import Lab
from .scenes import acme, lines
from .test_certified_disks import certify_without_storage_4
from .test_status_page import await_text, page_of
from .verdicts import expect, require


def begin_paused_job(lab: Lab) -> None:
    lab.order("sweep", "pause", "acme")
    lab.order("key", "revoke", "acme", "--yes")


def test_the_page_counts_reads_that_only_the_audit_has(lab: Lab) -> None:
    """The gateway must die before it has stored its records."""
    bucket = acme(lab, 3).through("storage-3")
    begin_paused_job(lab)
    for key in "012":
        bucket.must("GET", key)
    lab.kill("storage-3")
    lab.up()
    require(all(row["read"] for row in lines(lab, "exposure", "acme")), "a read is not audited")

    with page_of(lab, "acme") as page:
        page.get_by_role("button", name="Save the list").click()
        shown = await_text(page, "#data", "have been read")
    expect("3 have been read" in shown, shown)


def test_the_summary_of_an_exposure_goes_when_its_job_widens(lab: Lab) -> None:
    bucket = acme(lab, 3)
    begin_paused_job(lab)

    with page_of(lab, "acme") as page:
        page.get_by_role("button", name="Save the list").click()
        await_text(page, "#data", "3 object versions")
        bucket.store(2, prefix="later-")
        lab.order("reprotect", "acme", "--again", "--yes", "--no-wait")
        page.locator("#keys .badge").filter(has_text="revoked").nth(1).wait_for()
        shown = page.inner_text("#data")
    expect("3 object versions" not in shown, f"5 are exposed, and it says: {shown}")


def test_a_destroyed_disk_is_not_shown_as_outstanding(lab: Lab) -> None:
    certify_without_storage_4(lab)
    shredded = ("--node", "storage-4", "--statement", "Shredded", "--yes")
    lab.order("certificate", "disk-destroyed", "acme", *shredded)

    with page_of(lab, "acme") as page:
        page.locator("#certificates td").first.wait_for()
        shown = page.inner_text("#certificates")
    expect("1 disk outstanding" not in shown, "its row says: 1 disk outstanding")


def test_the_page_saves_no_control_character_of_a_name(lab: Lab) -> None:
    name = "a\x7f\x9b2J"
    acme(lab).tenant.client().put_object(Bucket="data", Key=name, Body=b"scan")
    lab.order("reprotect", "acme", "--yes")

    with page_of(lab, "acme") as page:
        with page.expect_download() as download:
            page.get_by_role("button", name="Save the list").click()
        saved = download.value.path().read_text()
    require(json.loads(saved)["key"] == name, f"it lists another object: {saved!r}")
    expect(saved.strip().isprintable(), f"it has saved {saved!r}")


def test_a_list_that_is_asked_for_during_another_is_saved_too(lab: Lab) -> None:
    acme(lab, 3)
    lab.order("reprotect", "acme", "--yes")
    held = list[Route]()

    with page_of(lab, "acme") as page:
        page.route("**/exposure?cursor=", lambda route: held.append(route))
        with page.expect_request("**/exposure?*"):
            page.get_by_role("button", name="Save the list").click()
        page.locator("#certificates").get_by_role("button", name="Exposure").click()
        held[0].continue_()
        await_text(page, "#data", "Job 1 lists 3")
        page.locator("#count:enabled").wait_for()
        shown = page.inner_text("#data")
    expect("Job 1, of certificate 1, lists 3" in shown, shown)
