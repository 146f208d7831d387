"""Where the planner puts groups."""

from __future__ import annotations

import os
import signal
import time
from typing import Any

from cluster import MIB

from .faults import found_on_small_disks, full_nodes
from .lab import STORAGE, Lab
from .verdicts import expect, open_bug, require, within


def test_a_rebuild_leaves_room_for_clients(lab: Lab) -> None:
    found_on_small_disks(lab, 64, zones="abcde")
    bucket = lab.bucket("acme")
    bucket.store(1650, 50_000)  # Three copies take four fifths of the five disks.
    require(not full_nodes(lab), "a disk is full already")

    lab.kill("storage-5")
    lab.order("settings", "set", "evict_after=8s")

    filled = within(45, lambda: len(full_nodes(lab)) >= 3)
    expect(not filled, f"the rebuild has filled {full_nodes(lab)}")


@open_bug("pause-moves-data-off-node")
def test_a_pause_moves_no_groups(lab: Lab) -> None:
    lab.found("lease=30s", zones="abcd")
    bucket = lab.bucket("acme")
    for name in (*STORAGE, "storage-4"):  # Each gateway writes to a few groups only.
        bucket.through(name).store(160, MIB // 4, prefix=name)

    def nodes() -> list[Any]:
        """Those that have rewritten most come first."""
        return sorted(lab.admin("status", "acme")["nodes"], key=lambda node: -node["bytes_done"])

    def await_clean(count: int) -> None:
        reached = within(30, lambda: sum(node["clean"] for node in nodes()) == count, every=0.05)
        require(reached, "a slow sweep")

    # Only a job of 1 GiB a node is timed, so this one rewrites the same data many times.
    began = time.monotonic()
    while True:
        lab.order("key", "revoke", "acme", "--yes")
        await_clean(4)
        if nodes()[2]["bytes_done"] >= 1024 * MIB:
            break
    fastest = nodes()[0]["node"]
    before, pid = lab.member(fastest)["groups"], lab.process(fastest)["pid"]
    lab.order("sweep", "pause", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    os.kill(pid, signal.SIGSTOP)  # For a moment only, so that the others finish first.
    lab.order("sweep", "resume", "acme")
    await_clean(3)
    lab.order("sweep", "pause", "acme")
    os.kill(pid, signal.SIGCONT)
    time.sleep(2 * (time.monotonic() - began))
    await_clean(3)
    lab.order("sweep", "resume", "acme")
    lab.order("key", "destroy", "acme", "--wait", "--yes")

    moved = within(20, lambda: lab.member(fastest)["groups"] < 0.8 * before)
    expect(not moved, f"the fastest node has {lab.member(fastest)['groups']} of {before} groups")
