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
