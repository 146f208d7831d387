"""Nodes with several disks."""

from __future__ import annotations

import os
import re
import signal
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import pytest

import raw
from cluster import MIB

from .faults import failing, take_space
from .lab import Lab
from .scenes import Links, found_with, metrics, move_to_volume
from .verdicts import expect, require, within

pytestmark = pytest.mark.time_limit(300)


def make_catalog_only(lab: Lab, name: str) -> None:
    lab.dev("stop", name)
    lab.config(name).write_text(f"catalog_only = true\n{lab.config(name).read_text()}")


def test_jobs_end_beside_a_dead_disk_0_and_a_leaders_cut_links(lab: Lab) -> None:
    """It shows if the node leads the range of one of the tenants, whose ids are random."""
    found_with(lab, "--disks=2", nodes=5)
    tenants, nodes = [f"tenant-{n}" for n in range(8)], [f"storage-{n}" for n in range(1, 6)]
    for tenant in tenants:
        lab.bucket(tenant).store(80)
    links = Links(lab)
    lab.order("settings", "set", "evict_after=10s")

    def leads(name: str) -> int:
        return int(re.findall(r"(?m)^keyfall_catalog_leaders\S* (\d+)", metrics(lab, name))[0])

    first, second, *_, leader = sorted(nodes, key=leads)
    links.cut(leader, first)
    links.cut(leader, second)
    lab.data(first).rename(lab.scratch / "dead")
    lab.order("reprotect", "--all", "--yes", "--no-wait")

    have_ended = within(75, lambda: all(map(lab.is_done, tenants)), every=2)
    expect(have_ended, f"jobs wait for {max(map(lab.blockers, tenants), key=len)}")


def test_one_cut_link_to_a_node_of_four_disks_makes_no_node_sick(lab: Lab) -> None:
    lab.plan("compare_every=5s", zones="abcd")
    with lab.config("storage-2").open("a") as config:
        config.write("\n[disks]\n")
        for number in (1, 2, 3):
            (lab.home("storage-2") / f"disk-{number}").mkdir()
            config.write(f'{number} = "disk-{number}"\n')
    lab.up()
    lab.bucket("acme").store(100)
    is_spread = within(60, lambda: all(it["groups"] for it in lab.member("storage-2")["disks"]))
    require(is_spread, "a disk has no group")

    Links(lab).cut("storage-1", "storage-2")

    is_sick = within(90, lambda: "peers" in lab.member("storage-1")["troubles"])
    expect(not is_sick, "storage-1 reaches two of the three other nodes, and is sick")


def test_a_node_of_several_disks_finishes_a_long_upload_as_it_stops(lab: Lab) -> None:
    found_with(lab, "--disks=2")
    bucket, pid, seconds = lab.bucket("acme"), lab.process("storage-1")["pid"], 55

    def body() -> Iterator[bytes]:
        for second in range(seconds):
            yield bytes(MIB // 8)
            time.sleep(1)
            if second == 2:
                os.kill(pid, signal.SIGTERM)

    length = {"Content-Length": str(seconds * MIB // 8)}
    headers = raw.sign(bucket.tenant, "PUT", "/data/slow", length)
    with closing(raw.connect(bucket.tenant)) as connection, suppress(ConnectionError):
        connection.request("PUT", "/data/slow", body(), headers)
        connection.getresponse()

    stored = bucket.through("storage-2").send("HEAD", "slow")
    expect(stored.status == 200, "it was cut within a minute, though `stop_timeout` is five")


def test_a_catalog_only_disk_drops_the_copies_that_moved_while_it_was_down(lab: Lab) -> None:
    """Some groups must still be waiting to move when the node has stopped."""
    slow = failing(lab, "sync", "*/segments/*.seg", "stall")
    found_with(lab, "--disks=2", nodes=4, env=slow.env)
    lab.bucket("acme").store(400, 100_000)
    make_catalog_only(lab, "storage-1")
    slow.begin()
    lab.start("storage-1", slow.env)
    require(within(40, lambda: lab.admin("status")["groups_moving"]), "no group began to move")
    lab.dev("stop", "storage-1")
    slow.end()
    within(60, lambda: not lab.member("storage-1")["disks"][0]["groups"])

    lab.up()

    def copies() -> int:
        return sum(row["copies"] for row in lab.admin("inspect", str(lab.data("storage-1"))))

    # An open segment may keep 1 MiB of dead copies.
    expect(within(40, lambda: copies() <= 10), f"the disk keeps {copies()} copies")


def test_the_alert_for_a_filling_disk_fires_for_a_catalog_only_disk(lab: Lab) -> None:
    alerts = (Path(__file__).parents[3] / "deploy/alerts.yaml").read_text()
    rule = "keyfall_free_bytes / keyfall_volume_bytes < 0.1"
    require(rule in alerts, "the alert has another rule than this test")
    found_with(lab, "--disks=2")
    make_catalog_only(lab, "storage-1")
    move_to_volume(lab, lab.data("storage-1"), 1500)
    lab.up()

    def figure(name: str) -> float:
        line = rf'(?m)^keyfall_{name}_bytes(?:{{disk="0"}})? (\S+)'
        return float(re.findall(line, metrics(lab, "storage-1"))[0])

    take_space(lab, "storage-1", leave=140 * MIB)

    require(within(30, lambda: figure("free") <= 140 * MIB), "it has not noticed")
    free, volume = figure("free"), figure("volume")
    expect(free < 0.1 * volume, f"at 91% full, {free} of {volume} are free")
    expect(volume <= 1500 * MIB, f"a volume of 1500 MiB is said to have {volume} bytes")
