"""Disks that refuse to read, or make a copy slow."""

from __future__ import annotations

from http.client import IncompleteRead

from .faults import failing
from .lab import Lab
from .test_long_copies import LARGE, begin_copy, found_on_slow_disks
from .verdicts import expect, open_bug, require, within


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
