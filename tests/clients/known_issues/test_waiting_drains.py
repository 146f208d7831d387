"""A drain that waits for other nodes to take the access log."""

from __future__ import annotations

import time

import pytest

from cluster import run

from .lab import Lab
from .scenes import lines
from .verdicts import expect, open_bug, require, within


@open_bug("drain-drops-last-log-copies", strict=False)
@pytest.mark.time_limit(300)
def test_a_node_keeps_the_last_copy_of_a_log_though_it_restarts_during_its_drain(lab: Lab) -> None:
    """The drain must have nothing else left to do as the node stops."""
    lab.plan(zones="abcd")
    for name in ("storage-2", "storage-3", "storage-4"):
        # No file can be made there.
        run(
            "mount",
            "--mkdir",
            "-t",
            "tmpfs",
            "-o",
            "nr_inodes=1",
            "tmpfs",
            lab.data(name) / "access-log",
        )
    lab.up()
    lab.bucket("acme").store(1)

    def is_logged() -> bool:
        return any(it.get("operation") == "PutObject" for it in lines(lab, "access-log", "acme"))

    require(within(30, is_logged), "the write has no record")
    lab.restart_with("storage-1", {})  # That closes the file with the record.
    lab.settle()
    files = list(lab.data("storage-1").glob("access-log/*"))
    lab.order("node", "drain", "storage-1", "--yes")
    require(within(60, lambda: not lab.member("storage-1")["groups"]), "its groups do not move")
    time.sleep(5)
    require(lab.member("storage-1")["state"] != "evicted", "the drain does not wait")

    lab.dev("stop", "storage-1")
    lab.dev("start", "storage-1", "--no-wait")

    is_erased = within(30, lambda: not any(file.exists() for file in files))
    expect(not is_erased, "it has erased records that no other node has")
