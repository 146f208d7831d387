"""A job ends on real file systems that have less space than a sweep would like."""

from __future__ import annotations

import shutil
from pathlib import Path

import pytest

from cluster import MIB, run

from .faults import failing, found_on_small_disks, free_bytes, put_until_full, take_space
from .lab import STORAGE, Lab
from .verdicts import expect, need, require, within

pytestmark = pytest.mark.time_limit(240)


def test_a_job_ends_after_clients_have_filled_a_real_disk_quota(lab: Lab) -> None:
    need(shutil.which("mkfs.btrfs") and "btrfs" in Path("/proc/filesystems").read_text(), "btrfs")
    lab.plan()
    for name in STORAGE:
        image, data = lab.scratch / f"{name}.image", lab.data(name)
        run("truncate", "--size=500M", image)
        run("mkfs.btrfs", "--quiet", image)
        run("mount", "--mkdir", "-o", "loop", image, data)
        run("btrfs", "quota", "enable", data)
        run("btrfs", "qgroup", "limit", "100M", data)
    lab.up()
    bucket, before = lab.bucket("acme"), [lab.process(name)["pid"] for name in STORAGE]
    keys = put_until_full(bucket, MIB // 2)
    require(keys and free_bytes(lab, "storage-1") > 100 * MIB, "it was not the quota that filled")

    lab.begin_job("acme")

    expect(within(120, lambda: lab.is_done("acme")), f"the job stands: {lab.blockers('acme')}")
    expect([lab.process(name)["pid"] for name in STORAGE] == before, "a node has ended")
    bucket.must("GET", keys[0])


def test_a_sweep_ends_after_a_crash_with_less_space_than_a_segment_takes(lab: Lab) -> None:
    """A segment has 4 MiB. Another program takes the ballast's space too."""
    parts = lab.data("storage-1") / "segments/*-v2-*.seg"
    hold = failing(lab, "sync", parts, "hold").begin()
    found_on_small_disks(lab, 256)
    lab.bucket("acme").store(240, 50_000)
    lab.dev("stop", "storage-1")
    (lab.data("storage-1") / "segments/ballast").unlink()
    take_space(lab, "storage-1", leave=3 * MIB)
    lab.start("storage-1", hold.env)
    lab.begin_job("acme")
    has_begun = within(40, lambda: any(parts.parent.glob(parts.name)))
    expect(has_begun, f"the sweep does not begin: {lab.blockers('acme')}")

    lab.kill("storage-1")
    lab.start("storage-1")

    ended = within(90, lambda: lab.is_done("acme"))
    expect(ended, f"the job stands: {lab.blockers('acme')}")
