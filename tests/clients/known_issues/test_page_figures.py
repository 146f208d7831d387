"""Figures on the status page that differ from the commands'."""

from __future__ import annotations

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
