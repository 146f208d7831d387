"""A storage node's files go back in time, or are damaged while it runs."""

from __future__ import annotations

import os
import shutil
import signal
import time

import pytest

from cluster import run

from .lab import STORAGE, Lab
from .verdicts import expect, open_bug, require, within

ROLLED_BACK, INTACT, ABSENT = STORAGE[:2], STORAGE[2], ("storage-4", "storage-5")


def value_after_rollback(lab: Lab, folder: str, *, past_renewals: bool) -> str:
    """Three of five nodes take an overwrite. Two lose it with `folder`, and the third is lost."""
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
        return [(lab.data(name) / "member").read_bytes() for name in ROLLED_BACK]

    def overwrite_after_images() -> bool:
        tell(signal.SIGCONT)
        require(write("old"), "three nodes do not serve")
        tell(signal.SIGSTOP)
        for name in ROLLED_BACK:
            shutil.rmtree(lab.scratch / name, ignore_errors=True)
            run("cp", "-a", "--sparse=always", lab.data(name) / folder, lab.scratch / name)
        before = renewals()
        tell(signal.SIGCONT)
        time.sleep(5 if past_renewals else 0)
        require(write("new"), "the overwrite failed")
        tell(signal.SIGSTOP)
        return (renewals() != before) == past_renewals

    require(within(25, overwrite_after_images), "the images were never of the right age")
    for name in STORAGE:
        lab.kill(name)
    for name in ROLLED_BACK:
        shutil.rmtree(lab.data(name) / folder)
        (lab.scratch / name).rename(lab.data(name) / folder)
    for name in (*ROLLED_BACK, *ABSENT):
        lab.dev("start", name, "--no-wait")
    require(within(20, lambda: sum(not n["up"] for n in lab.admin("node", "list")) == 1), "down")
    lab.order("settings", "set", "evict_after=10s")

    reader = bucket.through(ABSENT[0])
    require(within(40, lambda: reader.send("HEAD", "x").status == 200), "the range still waits")
    return reader.must("HEAD", "x").headers["x-amz-meta-value"]


@open_bug("short-rollbacks-and-an-eviction")
def test_an_eviction_does_not_let_two_old_disks_undo_a_write(lab: Lab) -> None:
    value = value_after_rollback(lab, "", past_renewals=False)

    expect(value == "new", "an acknowledged overwrite is undone")


@open_bug("short-rollbacks-and-an-eviction")
def test_catalog_folders_that_went_back_seconds_undo_no_write(lab: Lab) -> None:
    value = value_after_rollback(lab, "catalog", past_renewals=True)

    expect(value == "new", "an acknowledged overwrite is undone")


@open_bug("small-damage-costs-a-catalog")
@pytest.mark.parametrize(
    "pattern", ["catalog.mark", "catalog/*/*/manifest", "catalog/*/raft/*.log"]
)
def test_damage_to_a_running_nodes_catalog_is_found_before_a_power_cut(
    lab: Lab, pattern: str
) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    bucket.store(1)
    lab.settle()
    for name in STORAGE:
        path = max(lab.data(name).glob(pattern))
        if path.suffix == ".log":
            path.unlink()
        else:
            path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
    time.sleep(15)  # A changed byte in the Raft log is mended in this time.
    lab.settle()

    for name in STORAGE:
        lab.kill(name)
    for name in STORAGE:
        lab.dev("start", name, "--no-wait")

    def is_given_up() -> bool:
        return all(lab.member(name)["incarnation"] > 1 for name in STORAGE)

    within(30, lambda: is_given_up() or bucket.send("GET", "0").status == 200)
    reads = within(5, lambda: bucket.send("GET", "0").status == 200)
    expect(reads, "every node has given up its catalog", sign=is_given_up())
