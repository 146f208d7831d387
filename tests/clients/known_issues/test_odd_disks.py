"""Disks that stand in for others, refuse to read, or make a copy slow."""

from __future__ import annotations

from http.client import IncompleteRead

from cluster import run

from .faults import failing, mount_disk
from .lab import STORAGE, Lab
from .test_long_copies import LARGE, begin_copy, found_on_slow_disks
from .verdicts import expect, open_bug, require, within


def test_no_write_is_acknowledged_on_bare_mount_points_alone(lab: Lab) -> None:
    lab.plan()
    for name in STORAGE:
        mount_disk(lab, name, 2048)
    lab.up()
    bucket = lab.bucket("acme")
    for name in STORAGE[:2]:
        lab.dev("stop", name)
        run("umount", "--lazy", lab.data(name))
        lab.up()
    lab.dev("stop", "storage-3")

    is_stored = within(30, lambda: bucket.send("PUT", "key", bytes(9000)).status == 200)

    expect(not is_stored, "the write is on no real disk")
    warned = [it["node"] for it in lab.admin("status")["warnings"] if it["kind"] == "mount-missing"]
    expect(warned == list(STORAGE[:2]), f"status warns of {warned}")
    lab.order("node", "resume", "storage-1")
    is_stored = within(30, lambda: bucket.send("PUT", "key", bytes(9000)).status == 200)
    expect(is_stored, "the operator's word does not count")


def test_an_unreadable_copy_of_a_deleted_object_holds_up_no_job(lab: Lab) -> None:
    fault = failing(lab, "read", "*/segments/*.seg", "error", offset=50_000)
    lab.plan("delete_grace=1s")
    lab.up(fault.env)
    bucket = lab.bucket("acme")
    bucket.store(1, 100_000)
    bucket.store(20, 100_000, prefix="kept-")
    lab.order("sweep", "pause", "acme")
    lab.begin_job("acme")
    bucket.must("DELETE", "0")
    fault.begin()

    lab.order("sweep", "resume", "acme")

    ended = within(60, lambda: lab.is_done("acme"))
    expect(ended, lab.blockers("acme"))


@open_bug("long-copy-lacks-its-version-id")
def test_a_long_copy_outlasts_a_change_of_versioning(lab: Lab) -> None:
    bucket, slowness = found_on_slow_disks(lab)
    bucket.must("PUT", "source", LARGE)
    s3 = bucket.tenant.client()
    slowness.begin()
    copy = begin_copy(bucket, "/target/copy")
    require(copy.status == 200, "it got no early answer")

    s3.put_bucket_versioning(Bucket="target", VersioningConfiguration={"Status": "Enabled"})

    slowness.end()
    try:
        body = copy.read()
    except IncompleteRead as broken:
        body = broken.partial
    expect(b"CopyObjectResult" in body, f"it ends with {body!r}", sign=b"versioning" in body)
