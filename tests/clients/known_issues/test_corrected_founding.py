"""Credentials that are made after the fast clocks of a founding were corrected."""

from __future__ import annotations

import time

import pytest

from cluster import Tenant

from .faults import WallClock
from .lab import VOTERS, Bucket, Lab
from .scenes import insist, with_new_key
from .verdicts import expect, require, within


@pytest.mark.time_limit(240)
def test_a_new_key_is_not_expired_though_half_the_nodes_missed_a_correction(lab: Lab) -> None:
    """Control must have compared the clocks before their correction."""
    clock = WallClock(lab)
    clock.shift(30 * 3600)
    lab.plan(zones="abcd")
    lab.up(clock.env)
    insist(lab, "tenant", "create", "acme")
    lab.dev("down")
    running = (*VOTERS, "storage-1", "storage-2")
    for name in running:
        lab.dev("start", name, "--no-wait")

    def are_up() -> bool:
        return sum(row["up"] for row in lab.admin("node", "list")) == len(running)

    require(within(60, are_up), "the nodes did not start")
    time.sleep(15)
    keys = lab.admin("tenant", "create", "acme")
    first = Bucket(lab, Tenant(lab, "acme", keys["access_key"], keys["secret_key"], lab.urls()[0]))
    bucket = with_new_key(first, "--expires", "8h")

    lab.up()

    require(within(60, lambda: first.must("PUT")), "the cluster does not serve")
    require(within(60, lambda: bucket.send("GET").status != 503), "the key gets no answer")
    answer = bucket.send("GET")
    expect(b"expired" not in answer.body, f"the key for 8 h gets {answer.body!r}")
