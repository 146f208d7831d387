"""Jobs beside dead nodes whose groups cannot move."""

from __future__ import annotations

import pytest

from .faults import found_on_small_disks, free_bytes, take_space
from .lab import Lab
from .verdicts import expect, require, within

pytestmark = pytest.mark.time_limit(300)

MIB = 1 << 20


def test_a_job_ends_after_a_lost_zone_whose_groups_do_not_fit(lab: Lab) -> None:
    """The other disks keep space for the small tenant, and for few of the other's groups."""
    found_on_small_disks(lab, 128, zones="abcabc")
    lost, rest = ["storage-1", "storage-4"], ["storage-2", "storage-3", "storage-5", "storage-6"]
    other, acme = (lab.bucket(name).through("storage-2") for name in ("other", "acme"))
    other.store(300, 200_000)
    keys = acme.store(20)
    lab.settle()
    for name in rest:
        require(free_bytes(lab, name) > 20 * MIB, "the disk is too full already")
        take_space(lab, name, leave=16 * MIB)
    for name in lost:
        lab.kill(name)

    lab.order("settings", "set", "evict_after=10s")
    lab.begin_job("acme")

    expect(within(120, lambda: lab.is_done("acme"), 1), f"the job waits: {lab.blockers('acme')}")
    require(all(lab.member(name)["groups"] for name in lost), "the groups did fit")
    disks = lab.admin("certificate", "show", "acme")["disks_outstanding"]
    listed = [disk["node"] for disk in disks if "made again elsewhere" in disk["reason"]]
    expect(listed == lost, f"the certificate lists {disks}")
    for key in keys:
        acme.must("GET", key)
    other.must("PUT", "later", b"data")

    for name in lost:
        lab.start(name)

    def accounted_for() -> int:
        return int(lab.admin("certificate", "list", "acme")[0]["disks_accounted_for"])

    expect(within(120, lambda: accounted_for() == len(lost), 1), "no addendum names their erasure")
