"""Moves of groups that stall, or leave a chunk behind."""

from __future__ import annotations

import pytest

from .faults import failing
from .lab import Lab, in_parallel
from .scenes import acme, found_with, insist
from .test_keys_and_dates import begin
from .verdicts import expect, require, within

pytestmark = pytest.mark.time_limit(300)


def test_evictions_end_though_a_tenant_is_deleted_meanwhile(lab: Lab) -> None:
    """The tenant must be emptied while the groups are held, which a leaving gateway can delay."""
    hold, leavers = failing(lab, "sync", "*/segments/*.seg", "hold"), ("storage-4", "storage-5")
    found_with(lab, nodes=5, env=hold.env)
    lab.bucket("gone").store(300)
    lab.settle()
    hold.begin()
    for name in leavers:
        insist(lab, "node", "evict", name, "--yes")

    with begin(lab, "tenant", "delete", "gone", "--yes") as deletion:
        try:
            within(60, lambda: lab.admin("status", "gone")["deletion"] == "emptied")
        finally:
            deletion.kill()
    hold.end()

    def groups_left() -> int:
        return sum(lab.member(name)["groups"] for name in leavers)

    expect(within(60, lambda: not groups_left(), 1), f"{groups_left()} groups are left after 60 s")


def test_a_chunk_that_a_move_left_behind_is_not_called_lost(lab: Lab) -> None:
    """Some chunk must fall into a group of the first three nodes."""
    bucket = acme(lab, zones="abcab").through("storage-4")
    lab.dev("stop", "storage-3")
    within(30, lambda: bucket.must("PUT", "probe"))
    keys = bucket.store(60, 30_000)
    lab.dev("stop", "storage-1")
    lab.dev("stop", "storage-2")
    for segment in lab.data("storage-2").glob("segments/*.seg"):
        rotten = bytearray(segment.read_bytes())
        for at in range(6000, len(rotten) - 8192, 9000):
            if len(set(rotten[at - 300 : at + 300])) > 215:  # Only ciphertext is so varied.
                rotten[at] ^= 1
        segment.write_bytes(rotten)
    in_parallel(lab.start, ("storage-2", "storage-3"))

    lab.order("settings", "set", "evict_after=10s")
    require(within(120, lambda: not lab.member("storage-1")["groups"]), "the groups did not move")
    in_parallel(lambda key: bucket.send("GET", key), keys, threads=60)

    is_called_lost = "no storage node holds a good copy" in lab.log("storage-4")
    expect(not is_called_lost, "the log calls it lost, while a stopped node has a good copy")
