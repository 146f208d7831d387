"""Jobs, drains and rebuilds that wait for each other."""

from __future__ import annotations

import os
import re
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path

import pytest

import raw
from cluster import MIB

from .faults import failing
from .lab import Bucket, Lab
from .scenes import acme, insist, replace_disk
from .test_stuck_ranges import kill_at_once
from .verdicts import expect, expect_end, require, within

pytestmark = pytest.mark.time_limit(400)

SEVEN = [f"storage-{n}" for n in range(1, 8)]


def records(lab: Lab, name: str) -> list[tuple[Path, int]]:
    """Where each of the node's records begins."""
    files = lab.data(name).glob("segments/*.seg")
    return [(it, head.start()) for it in files for head in re.finditer(b"\xffKR1", it.read_bytes())]


def rot(lab: Lab, name: str) -> None:
    """Spoils the ciphertext of each record, which must have over 2 kB."""
    for segment, start in records(lab, name):
        with segment.open("r+b") as file:
            file.seek(start + 2000)
            file.write(b"rotten")


def coded(lab: Lab, code: str) -> Bucket:
    lab.found(f"code={code}", zones="abcdeff")
    return lab.bucket("acme")


def has_stuck_sweep(lab: Lab, name: str) -> bool:
    return "sweep" in lab.member(name)["troubles"]


def test_an_evicted_node_rejoins_beside_a_dead_one(lab: Lab) -> None:
    coded(lab, "4+2").store(30, 200_000)
    lab.settle()
    lab.kill("storage-1")
    lab.order("settings", "set", "evict_after=10s")
    require(within(120, lambda: lab.member("storage-1")["state"] == "evicted", 1), "no eviction")
    lab.kill("storage-2")

    lab.dev("start", "storage-1", "--no-wait")

    lab.begin_job("acme")

    def has_ended() -> bool:
        return lab.is_done("acme") and lab.member("storage-2")["state"] == "evicted"

    expect(within(150, has_ended, 1), "it does not rejoin, and the dead node has no successor")


def test_a_job_ends_though_a_node_returns_with_bad_records(lab: Lab) -> None:
    """Its groups have moved early, and are held on their way back until its sweep has run."""
    acme(lab, 100, zones="abcd")
    lab.order("reprotect", "acme", "--yes")  # With footers, a start does not read the records.
    lab.settle()
    lab.kill("storage-4")
    rot(lab, "storage-4")
    lab.order("settings", "set", "evict_after=2m")
    lab.begin_job("acme")
    require(within(90, lambda: not lab.member("storage-4")["groups"], 1), "no early move")
    lab.order("settings", "set", "evict_after=1h")
    lab.bucket("other").store(300)  # Each group gets new data, which alone is under version 1.
    hold = failing(lab, "sync", lab.data("storage-4") / "segments/*-v1-*.seg", "hold").begin()

    lab.attempt("dev", "start", "storage-4", "--no-wait", "--dir", lab.directory, env=hold.env)
    within(60, lambda: has_stuck_sweep(lab, "storage-4") or lab.is_done("acme"))
    hold.end()

    expect_end(
        lambda: lab.is_done("acme") and lab.member("storage-4")["settled"],
        lambda: has_stuck_sweep(lab, "storage-4"),
        "every peer has those chunks, and the node stays sick",
    )


def test_a_job_ends_beside_torn_records_of_a_dead_gateway(lab: Lab) -> None:
    """Uploads are begun until the gateway is itself among a chunk's three holders."""
    tenant, nodes = acme(lab, zones="abcd").tenant, SEVEN[:4]

    def whole_records() -> set[tuple[str, Path, int]]:
        found = {(name, *record) for name in nodes for record in records(lab, name)}
        return {it for it in found if len(it[1].read_bytes().rstrip(b"\0")) > it[2] + MIB}

    def store_a_first_chunk(upload: HTTPConnection) -> dict[str, tuple[Path, int]]:
        earlier = whole_records()
        headers = raw.sign(tenant, "PUT", "/data/large", {"Content-Length": str(8 * MIB)})
        upload.request("PUT", "/data/large", os.urandom(MIB + 100_000), headers)
        require(within(20, lambda: len(whole_records() - earlier) == 3), "it was not stored")
        return {name: (segment, start) for name, segment, start in whole_records() - earlier}

    with ExitStack() as uploads:
        torn = dict[str, tuple[Path, int]]()
        while not torn.pop("storage-1", None):
            torn = store_a_first_chunk(uploads.enter_context(closing(raw.connect(tenant))))
        kill_at_once(lab, *nodes)
    require(within(30, lambda: not any(lab.process(it)["pid"] for it in nodes)), "a node lives")
    for segment, start in torn.values():
        written = segment.read_bytes()
        segment.write_bytes(written[: start + MIB // 4].ljust(len(written), b"\0"))
    for name in nodes[1:]:
        lab.dev("start", name, "--no-wait")
    lab.begin_job("acme")

    def are_sick() -> bool:
        return all(has_stuck_sweep(lab, name) for name in torn)

    def is_waiting() -> bool:
        return are_sick() or "member-awaited" in lab.blockers("acme")

    require(within(90, is_waiting, 1), "no sweep waits")  # Or the eviction could begin first.
    lab.order("settings", "set", "evict_after=5s")

    expect(within(90, lambda: lab.is_done("acme"), 1), "the dead node stays, and the job stands")


def test_a_node_whose_disk_was_once_replaced_is_drained_after_a_write_off(lab: Lab) -> None:
    bucket = coded(lab, "3+3")
    lab.order("settings", "set", "compare_every=5s")
    bucket.must("PUT", "key", os.urandom(300_000))

    def holders() -> list[str]:
        return [name for name in SEVEN if records(lab, name)]

    require(within(30, lambda: len(holders()) == 6), "the chunk lacks a shard")
    leaver, *others = holders()
    replace_disk(lab, leaver)
    lab.settle()
    require(leaver in holders(), "its shard has not come back")
    for name in others[:4]:
        rot(lab, name)
    lab.begin_job("acme")
    require(within(90, lambda: "no-good-copy" in lab.blockers("acme"), 1), "it is not lost")

    def is_written_off() -> bool:
        lab.attempt("key", "write-off", "acme", "--yes")
        return lab.is_done("acme")

    require(within(90, is_written_off, 1), "the chunk was not written off")
    lab.settle()

    insist(lab, "node", "drain", leaver, "--yes")

    expect_end(
        lambda: lab.member(leaver)["state"] == "drained",
        lambda: not lab.member(leaver)["groups"],
        "its groups have moved, and the drain does not end",
    )


def test_a_small_tenants_deletes_free_its_space(lab: Lab) -> None:
    """A larger tenant deletes after it, and shows that there has been time."""
    lab.found("delete_grace=1s")

    def segments() -> set[Path]:
        return set(lab.data("storage-1").glob("segments/*.seg"))

    def store_and_delete(tenant: str, count: int) -> set[Path]:
        bucket, earlier = lab.bucket(tenant), segments()
        keys = bucket.store(count, 100_000)
        require(within(30, lambda: segments() - earlier), "the node has no copy")
        own = segments() - earlier
        for key in keys:
            bucket.must("DELETE", key)
        return own

    small, large = store_and_delete("small", 9), store_and_delete("large", 20)

    expect_end(lambda: not small & segments(), lambda: not large & segments(), "its segment stays")


def test_a_standing_order_that_begins_no_job_says_so(lab: Lab) -> None:
    acme(lab)
    lab.order("key", "revoke", "acme", "--yes")
    lab.order("key", "destroy", "acme", "--after", "30d", "--yes")

    order = lab.attempt("key", "rekey", "acme", "--older-than", "5s", "--yes")

    def is_replaced_or_named() -> bool:
        status, versions = lab.admin("status"), lab.admin("key", "list", "acme")
        is_named = "acme" in str(status["problems"] + status["warnings"])
        return is_named or versions[1]["state"] != "active"

    holds = order.returncode or within(15, is_replaced_or_named, 1)
    expect(holds, "the active version is three times as old as ordered, and nothing says so")
