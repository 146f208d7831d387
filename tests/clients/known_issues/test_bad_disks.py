"""Disks that are slow, cannot read a block, or go away."""

from __future__ import annotations

import os

from cluster import MIB, run

from .faults import failing, mount_disk
from .lab import Lab
from .verdicts import expect, open_bug, within


def test_a_node_starts_with_a_bad_block_in_one_slot_of_its_mark(lab: Lab) -> None:
    lab.found()
    lab.dev("stop", "storage-3")
    fault = failing(lab, "read", lab.data("storage-3") / "member", "error").begin()

    started = lab.start("storage-3", fault.env).returncode == 0

    expect(started, "the node exits", sign="Input/output error" in lab.log("storage-3"))


@open_bug("bad-block-stops-job")
def test_a_job_ends_beside_a_bad_block_in_an_open_segment(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(40, 100_000)
    lab.settle()
    lab.kill("storage-3")
    segment = max(lab.data("storage-3").glob("segments/*.seg"), key=os.path.getsize)
    lab.start("storage-3", failing(lab, "read", segment, "error", offset=MIB).begin().env)

    lab.begin_job("acme")

    ended = within(25, lambda: lab.is_done("acme"))
    blockers = lab.blockers("acme")
    expect(ended, f"two peers have every chunk, yet: {blockers}", sign="node-trouble" in blockers)


def test_nothing_is_written_beneath_a_disk_that_was_unmounted(lab: Lab) -> None:
    names = ["storage-3", "key-3"]
    lab.plan()
    for name in names:
        mount_disk(lab, name, 1024)
    lab.up()
    lab.bucket("acme").store(5)

    for name in names:
        run("umount", "--lazy", lab.data(name))
    lab.order("key", "rotate", "acme")

    def written() -> list[str]:
        return [f"{name}/{path.name}" for name in names for path in lab.data(name).iterdir()]

    expect(not within(10, written), f"the folders beneath have {written()}")
