"""A node whose access log hangs, while the rest of its disk works."""

from __future__ import annotations

import time

import pytest

from .faults import failing
from .lab import Lab
from .verdicts import expect, require, within


@pytest.mark.time_limit(300)
def test_a_node_settles_though_anothers_access_log_hangs(lab: Lab) -> None:
    fault = failing(lab, "sync", lab.data("storage-4") / "access-log*", "hang")
    lab.plan(zones="abca")
    lab.up(fault.env)
    bucket = lab.bucket("acme")
    fault.begin()
    for _ in range(4):  # Each node's log gets records to store.
        for node in range(1, 5):
            bucket.through(f"storage-{node}").send("HEAD")
        time.sleep(1)

    lab.dev("stop", "storage-1")
    lab.start("storage-1")

    require(within(30, lambda: lab.member("storage-1")["up"]), "it did not start")
    within(120, lambda: lab.member("storage-1")["settled"])
    node = lab.member("storage-1")
    is_fetching = "files of the access log" in str(node["blockers"])
    expect(node["settled"] or not is_fetching, "it waits for the other's log")


def test_a_listing_of_the_access_log_does_not_wait_for_a_holder_whose_disk_hangs(lab: Lab) -> None:
    fault = failing(lab, "read,sync", lab.data("storage-1") / "*", "hold", -1)
    lab.plan()
    lab.up(fault.env)
    bucket = lab.bucket("acme")
    bucket.through("storage-2").must("PUT", "early", b"x")
    lab.dev("stop", "storage-2")  # Its segment ends, so every holder has all of it.
    lab.start("storage-2")
    lab.settle()
    fault.begin()
    require(within(30, lambda: "lease" in lab.member("storage-1")["troubles"]), "it is not sick")

    began = time.monotonic()
    listing = lab.order("access-log", "acme")

    expect(time.monotonic() - began < 10, "it waited out a read from the hung disk")
    expect("/early" in listing, "it lacks the record")
    fault.end()


@pytest.mark.time_limit(300)
def test_a_listing_of_the_access_log_waits_once_for_a_hung_disk_with_the_only_copies(
    lab: Lab,
) -> None:
    fault = failing(lab, "read,sync", lab.data("storage-1") / "*", "hold", -1)
    lab.plan()
    lab.up(fault.env)
    bucket = lab.bucket("acme")
    for _ in range(3):  # Each stop ends a segment.
        for node in "storage-2", "storage-3":
            bucket.through(node).send("HEAD")
            lab.dev("stop", node)
            lab.start(node)
        lab.settle()
    for node in "storage-2", "storage-3":
        lab.dev("stop", node)
    fault.begin()
    require(within(30, lambda: "lease" in lab.member("storage-1")["troubles"]), "it is not sick")

    began = time.monotonic()
    listing = lab.attempt("access-log", "acme", "--json")

    # There are at least nine segments, and one read waits 10 s.
    expect(time.monotonic() - began < 50, "it waited for each segment")
    expect('"gap"' in listing.stdout, f"it names no gap: {listing}")
    fault.end()
