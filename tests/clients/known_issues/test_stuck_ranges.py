"""Ranges that stop although enough of their voters run."""

from __future__ import annotations

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import run

from .lab import STORAGE, Bucket, Lab, in_parallel
from .scenes import acme, insist, problems
from .verdicts import expect, require, within

pytestmark = pytest.mark.time_limit(360)


def spread_over_ranges(lab: Lab, zones: str, objects: int = 100) -> tuple[Bucket, list[str]]:
    """The objects are empty, so that reading them needs only the catalog."""
    lab.found("range_split_bytes=16384", zones=zones)
    bucket, keys = lab.bucket("acme"), [f"{n:03}".ljust(900, "x") for n in range(objects)]
    in_parallel(lambda key: within(30, lambda: bucket.must("PUT", key)), keys, threads=4)
    time.sleep(15)
    lab.settle()
    return bucket, keys


def kill_at_once(lab: Lab, *names: str) -> None:
    for pid in [lab.process(name)["pid"] for name in names]:
        os.kill(pid, signal.SIGKILL)


def expect_a_rebuild_to_mend(bucket: Bucket, keys: list[str]) -> None:
    for _ in range(2):
        time.sleep(5)
        bucket.lab.attempt("node", "rebuild-ranges", "--yes")
        time.sleep(5)
        answers = in_parallel(lambda key: bucket.send("GET", key), keys, threads=50)
        keys = [key for key, answer in zip(keys, answers, strict=True) if answer.status >= 500]
    expect(not keys, f"{len(keys)} objects stay unreadable")


def test_a_range_does_not_shrink_onto_dead_voters(lab: Lab) -> None:
    """The drain must come before the dead nodes' leases end."""
    bucket, keys = spread_over_ranges(lab, "abcde")

    kill_at_once(lab, "storage-2", "storage-3")
    lab.attempt("node", "drain", "storage-5", "--yes")
    time.sleep(10)
    lab.attempt("node", "abandon", "storage-2", "storage-3", "--yes")

    expect_a_rebuild_to_mend(bucket, keys[::4])


def test_a_range_that_loses_its_majority_in_a_move_is_rebuilt(lab: Lab) -> None:
    """The third node must die in the middle of some range's change of voters."""
    bucket, keys = spread_over_ranges(lab, "abcdefg", objects=400)
    names, third = [node["name"] for node in lab.nodes()], lab.process("storage-4")["pid"]

    def changes() -> int:
        return sum(lab.log(name).count("changing a range's voters") for name in names)

    kill_at_once(lab, "storage-2", "storage-3")
    time.sleep(7)
    earlier = changes()
    with ThreadPoolExecutor() as pool:
        pool.submit(insist, lab, "node", "abandon", "storage-2", "storage-3", "--yes")
        within(20, lambda: changes() > earlier + 12, every=0.002)
        os.kill(third, signal.SIGKILL)
    insist(lab, "node", "abandon", "storage-2", "storage-3", "storage-4", "--yes")

    expect_a_rebuild_to_mend(bucket, keys[::4])


def test_a_range_is_rebuilt_from_a_voter_that_missed_a_move(lab: Lab) -> None:
    """The drain must come before the crashed node's lease ends."""
    bucket, keys = spread_over_ranges(lab, "abcd")
    kill_at_once(lab, "storage-1")
    lab.attempt("node", "drain", "storage-4", "--yes")
    time.sleep(10)

    for name in STORAGE[1:]:
        lab.kill(name)
        lab.data(name).rename(lab.scratch / name)
    for name in STORAGE:
        lab.dev("start", name, "--no-wait")
    within(30, lambda: "range-lost" in problems(lab))

    expect_a_rebuild_to_mend(bucket, keys[::4])


def test_zones_of_three_one_and_one_nodes_outlast_the_first(lab: Lab) -> None:
    bucket = acme(lab, zones="abccc")
    bucket.must("PUT", "key")
    within(30, lambda: len({lab.member(f"storage-{n}")["ranges"] for n in range(1, 6)}) == 1)
    lab.settle()

    kill_at_once(lab, "storage-3", "storage-4", "storage-5")
    time.sleep(6)

    is_served = within(15, lambda: bucket.send("GET", "key").status == 200)
    expect(is_served, "with one zone of three down, reads fail", sign="no-quorum" in problems(lab))


def reboot_without_a_mount_beside_a_dead_node(lab: Lab) -> Bucket:
    bucket = acme(lab, 1)
    catalog, volume = lab.data("storage-2") / "catalog", lab.scratch / "volume"
    lab.kill("storage-3")
    within(30, lambda: bucket.must("PUT", "key"))
    lab.dev("stop", "storage-2")
    lab.order("erase-proof", lab.data("storage-2"))
    catalog.rename(volume)
    catalog.mkdir()
    lab.dev("start", "storage-2", "--no-wait")
    require(within(30, lambda: "folder-waits" in problems(lab)), "it does not wait for the mount")
    return bucket


def test_a_clean_reboot_with_a_late_mount_serves_beside_a_dead_node(lab: Lab) -> None:
    bucket = reboot_without_a_mount_beside_a_dead_node(lab)

    run("mount", "--bind", lab.scratch / "volume", lab.data("storage-2") / "catalog")
    time.sleep(3)
    lab.start("storage-2")

    require(within(30, lambda: lab.member("storage-2")["up"]), "it did not come back")
    is_served = within(20, lambda: bucket.send("PUT", "key").status == 200)
    expect(is_served, "two nodes of three serve nothing", sign="no-quorum" in problems(lab))


def test_a_second_clean_reboot_for_a_missing_mount_serves_beside_a_dead_node(lab: Lab) -> None:
    bucket = reboot_without_a_mount_beside_a_dead_node(lab)

    lab.dev("stop", "storage-2")
    lab.order("erase-proof", lab.data("storage-2"))
    run("mount", "--bind", lab.scratch / "volume", lab.data("storage-2") / "catalog")
    lab.start("storage-2")

    require(within(30, lambda: lab.member("storage-2")["up"]), "it did not come back")
    is_served = within(10, lambda: bucket.send("PUT", "key").status == 200)
    waits = is_served or within(60, lambda: "abandon storage-3" in problems(lab))
    expect(is_served, "two nodes of three serve nothing", sign=waits)
