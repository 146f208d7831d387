"""Storage nodes' disks go back in time."""

from __future__ import annotations

import os
import shutil
import signal

from cluster import run

from .lab import STORAGE, Lab
from .verdicts import expect, require, within

ROLLED_BACK, INTACT, ABSENT = STORAGE[:2], STORAGE[2], ("storage-4", "storage-5")


def value_after_rollback(lab: Lab) -> str:
    """Three of five nodes take an overwrite. Two lose it with their disks, and the third stays
    away for as long as the range can do without it."""
    lab.found(zones="abcde")
    bucket = lab.bucket("acme").through(INTACT)

    def write(value: str) -> bool:
        return bucket.send("PUT", "x", headers={"x-amz-meta-value": value}).status == 200

    require(write("old"), "the first write failed")
    lab.settle()
    for name in ABSENT:
        lab.dev("stop", name)
    pids = {name: lab.process(name)["pid"] for name in STORAGE}

    def tell(number: signal.Signals) -> None:
        for name in ROLLED_BACK:
            os.kill(pids[name], number)

    def renewals() -> list[bytes]:
        return [(lab.data(name) / "superblock").read_bytes() for name in ROLLED_BACK]

    def overwrite_after_images() -> bool:
        tell(signal.SIGCONT)
        require(write("old"), "three nodes do not serve")
        tell(signal.SIGSTOP)
        for name in ROLLED_BACK:
            shutil.rmtree(lab.scratch / name, ignore_errors=True)
            run("cp", "-a", "--sparse=always", lab.data(name), lab.scratch / name)
        before = renewals()
        tell(signal.SIGCONT)
        require(write("new"), "the overwrite failed")
        tell(signal.SIGSTOP)
        return renewals() == before

    require(within(25, overwrite_after_images), "the images were never of the right age")
    for name in STORAGE:
        lab.cut_power(name)
    for name in ROLLED_BACK:
        shutil.rmtree(lab.data(name))
        (lab.scratch / name).rename(lab.data(name))
    for name in (*ROLLED_BACK, *ABSENT):
        lab.dev("start", name, "--no-wait")
    require(within(20, lambda: sum(not n["up"] for n in lab.admin("node", "list")) == 1), "down")
    lab.order("settings", "set", "evict_after=10s")

    reader = bucket.through(ABSENT[0])
    if not within(40, lambda: reader.send("HEAD", "x").status == 200):
        lab.dev("start", INTACT, "--no-wait")
        require(within(30, lambda: reader.send("HEAD", "x").status == 200), "the range still waits")
    return reader.must("HEAD", "x").headers["x-amz-meta-value"]


def test_an_eviction_does_not_let_two_old_disks_undo_a_write(lab: Lab) -> None:
    value = value_after_rollback(lab)

    expect(value == "new", "an acknowledged overwrite is undone")
