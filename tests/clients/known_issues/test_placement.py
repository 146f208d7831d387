"""Where the planner puts groups."""

from __future__ import annotations

import os
import signal
import time

import pytest

from cluster import MIB

from .faults import found_on_small_disks, full_nodes
from .lab import Lab
from .verdicts import expect, open_bug, require, within


@open_bug("rebuild-fills-disks")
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
@pytest.mark.time_limit(200)
def test_a_pause_moves_no_groups(lab: Lab) -> None:
    lab.found("lease=30s", zones="abcd")
    lab.bucket("acme").store(160, MIB)
    before = lab.member("storage-4")["groups"]

    def sweep_again() -> None:
        lab.order("key", "revoke", "acme", "--yes")

    def progress(field: str) -> list[int]:
        return [node[field] for node in lab.admin("status", "acme")["nodes"]]

    # Only a job of 1 GiB a node is timed, so this one rewrites the same data many times.
    began = time.monotonic()
    while not lab.admin("status", "acme")["job"] or min(progress("bytes_done")) < 1024 * MIB:
        sweep_again()
        require(within(30, lambda: all(progress("clean")), every=0.05), "a slow sweep")
    lab.order("sweep", "pause", "acme")
    sweep_again()
    last = lab.process("storage-4")["pid"]
    os.kill(last, signal.SIGSTOP)  # For a moment only, so that the others finish first.
    lab.order("sweep", "resume", "acme")
    require(within(20, lambda: sum(progress("clean")) == 3, every=0.05), "a slow sweep")
    lab.order("sweep", "pause", "acme")
    os.kill(last, signal.SIGCONT)
    time.sleep(time.monotonic() - began)
    require(not all(progress("clean")), "the last node had finished before the pause")
    lab.order("sweep", "resume", "acme")
    lab.order("key", "destroy", "acme", "--wait", "--yes")

    moved = within(20, lambda: lab.member("storage-4")["groups"] < 0.8 * before)
    expect(not moved, f"the node went from {before} to {lab.member('storage-4')['groups']} groups")
