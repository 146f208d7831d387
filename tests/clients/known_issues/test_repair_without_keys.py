"""Repair beside a key that the running voters lack."""

from __future__ import annotations

import os

import pytest

from .lab import VOTERS, Lab
from .verdicts import expect, require, within


@pytest.mark.time_limit(420)
def test_one_missing_key_stops_no_repair(lab: Lab) -> None:
    lab.found(zones="abcd")
    other, unlucky = lab.bucket("other"), lab.bucket("unlucky")
    earlier = {file for name in VOTERS for file in lab.data(name).rglob("*.key")}
    lab.order("key", "rotate", "unlucky")
    for bucket in (other, unlucky):
        bucket.store(100)
    lab.settle()
    lab.kill(VOTERS[2])
    require(within(60, lambda: not lab.member(VOTERS[2])["up"]), "it kept its lease")
    for name in VOTERS[:2]:
        lab.dev("stop", name)
    for name in VOTERS[:2]:
        for file in set(lab.data(name).rglob("*.key")) - earlier:
            file.write_bytes(os.urandom(file.stat().st_size))
        lab.dev("start", name, "--no-wait")
    require(within(60, lambda: other.send("GET", "0").status == 200), "nothing is served")
    lab.kill("storage-4")
    require(within(60, lambda: lab.order("node", "evict", "storage-4", "--yes")), "it is refused")

    is_rebuilt = within(120, lambda: lab.member("storage-4")["state"] == "evicted")

    expect(is_rebuilt, f"its copies are not rebuilt: {lab.member('storage-4')}")
