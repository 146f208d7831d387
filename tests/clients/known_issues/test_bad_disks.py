"""Disks that are slow, cannot read a block, or go away."""

from __future__ import annotations

import os
from pathlib import Path
from typing import Literal

import pytest

from cluster import MIB, run

from .faults import failing, mount_disk
from .lab import Lab
from .verdicts import expect, require, within


def test_a_node_starts_with_a_bad_block_in_one_slot_of_its_mark(lab: Lab) -> None:
    lab.found()
    lab.dev("stop", "storage-3")
    fault = failing(lab, "read", lab.data("storage-3") / "superblock", "error").begin()

    started = lab.start("storage-3", fault.env).returncode == 0

    expect(started, "the node exits", sign="Input/output error" in lab.log("storage-3"))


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


def test_a_node_ends_once_one_of_its_folders_is_unmounted(lab: Lab) -> None:
    folders = {"storage-3": "catalog", "key-2": "audit", "key-3": "keys"}
    paths = {name: lab.data(name) / folder for name, folder in folders.items()}
    lab.found()
    for name, path in paths.items():
        lab.dev("stop", name)
        volume = path.rename(lab.scratch / f"volume-of-{name}")
        path.mkdir()
        run("mount", "--bind", volume, path)
        lab.dev("start", name)
    lab.bucket("acme").store(5)

    for name, path in paths.items():
        run("umount", "--lazy", path)

        def says_so(name: str = name, path: Path = path) -> bool:
            return f"/{path.name} was unmounted" in lab.log(name)

        expect(within(30, says_so), f"{name} goes on without its {path.name}/")
        expect(not any(path.iterdir()), f"{name} wrote beneath its {path.name}/")


def test_a_key_node_does_not_start_without_the_mount_of_its_keys(lab: Lab) -> None:
    lab.found()
    lab.dev("stop", "key-3")
    keys = lab.data("key-3") / "keys"
    volume = keys.rename(lab.scratch / "volume")
    keys.mkdir()
    run("mount", "--bind", volume, keys)
    lab.dev("start", "key-3")
    lab.dev("stop", "key-3")

    run("umount", keys)

    expect(lab.start("key-3").returncode != 0, "it starts on the folder beneath")
    expect("keys was a mount, and is none now" in lab.log("key-3"), "it does not say why it ended")
    run("mount", "--bind", volume, keys)
    expect(lab.start("key-3").returncode == 0, "it does not start with its mount either")


def test_a_node_that_waits_for_its_segments_goes_on_once_they_are_mounted(lab: Lab) -> None:
    lab.found()
    lab.settle()
    for name in ("storage-2", "storage-3"):
        lab.dev("stop", name)
    segments = lab.data("storage-3") / "segments"
    volume = segments.rename(lab.scratch / "volume")
    lab.dev("start", "storage-3", "--no-wait")
    require(within(30, lambda: "so this node waits" in lab.log("storage-3")), "it does not wait")

    run("mount", "--bind", volume, segments)

    def has_ended() -> bool:
        return "put it back, and start the node" in lab.log("storage-3")

    require(within(30, lambda: has_ended() or lab.is_ready("storage-3")), "it does not serve")
    expect(not has_ended(), "it has ended")
    expect(lab.member("storage-3")["incarnation"] == 1, "it gave up its disk")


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


@pytest.mark.time_limit(180)
@pytest.mark.parametrize("call", ["rename", "unlink"])
def test_a_job_ends_beside_a_disk_that_hangs_in_a_change_of_names(
    lab: Lab, call: Literal["rename", "unlink"]
) -> None:
    lab.found("evict_after=10s", zones="abcd")
    fault = failing(lab, call, lab.data("storage-1") / "*", "hang")
    lab.restart_with("storage-1", fault.env)
    lab.bucket("acme").store(20)
    lab.settle()
    lab.order("sweep", "limit", "acme", "500kB")  # So that a sweep may rightly stand still.
    fault.begin()

    lab.begin_job("acme")

    is_named = within(50, lambda: "may hang" in lab.blockers("acme"))
    expect(is_named, f"the job waits, and says only: {lab.blockers('acme')}")
    ended = within(80, lambda: lab.is_done("acme"))
    expect(ended, f"the job stands: {lab.blockers('acme')}")
