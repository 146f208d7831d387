"""A drain that waits for other nodes to take the access log."""

from __future__ import annotations

import os
import time
from pathlib import Path

import pytest

from cluster import run

from .lab import Lab
from .scenes import lines
from .verdicts import expect, require, within


def set_free_inodes(volume: Path, free: int) -> None:
    space = os.statvfs(volume)
    run("mount", "-o", f"remount,nr_inodes={space.f_files - space.f_ffree + free}", volume)


@pytest.mark.time_limit(300)
def test_a_node_keeps_the_last_copy_of_a_log_though_it_restarts_during_its_drain(lab: Lab) -> None:
    """The drain must have nothing else left to do as the node stops."""
    lab.plan(zones="abcd")
    folders = [lab.data(f"storage-{n}") / "access-log" for n in (2, 3, 4)]
    for folder in folders:
        run("mount", "--mkdir", "-t", "tmpfs", "tmpfs", folder)
    lab.up()
    lab.settle()
    for folder in folders:
        set_free_inodes(folder, 0)
    lab.restart_with("storage-1", {})  # That begins a file which the others cannot make.
    lab.settle()
    lab.bucket("acme").store(1)

    def is_logged() -> bool:
        return any(it.get("operation") == "PutObject" for it in lines(lab, "access-log", "acme"))

    require(within(30, is_logged), "the write has no record")
    lab.restart_with("storage-1", {})  # That closes the file with the record.
    lab.settle()
    lab.order("node", "drain", "storage-1", "--yes")
    require(within(60, lambda: not lab.member("storage-1")["groups"]), "its groups do not move")
    time.sleep(5)
    require(lab.member("storage-1")["state"] == "draining", "the drain does not wait")

    lab.dev("stop", "storage-1")
    require(within(30, lambda: not lab.member("storage-1")["up"]), "it keeps its lease")
    expect(lab.member("storage-1")["state"] == "draining", "the stop has ended the drain")
    lab.dev("start", "storage-1", "--no-wait")
    for folder in folders:
        set_free_inodes(folder, 1000)

    expect(within(90, lambda: lab.member("storage-1")["state"] == "drained"), "it never drains")
    lab.dev("stop", "storage-1")
    expect(within(30, is_logged), "it has left with records that no other node has")
