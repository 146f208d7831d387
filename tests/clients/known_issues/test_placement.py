"""Where the planner puts groups."""

from __future__ import annotations

from .faults import found_on_small_disks, full_nodes
from .lab import Lab
from .verdicts import expect, require, within


def test_a_rebuild_leaves_space_for_clients(lab: Lab) -> None:
    found_on_small_disks(lab, 64, zones="abcde")
    bucket = lab.bucket("acme")
    bucket.store(1650, 50_000)  # Three copies take four fifths of the five disks.
    require(not full_nodes(lab), "a disk is full already")

    lab.kill("storage-5")
    lab.order("settings", "set", "evict_after=8s")

    filled = within(45, lambda: len(full_nodes(lab)) >= 3)
    expect(not filled, f"the rebuild has filled {full_nodes(lab)}")
