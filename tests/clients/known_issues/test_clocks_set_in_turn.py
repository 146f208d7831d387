"""Clocks that were all behind, and are set host by host."""

from __future__ import annotations

import shutil
import time

import pytest

from .faults import WallClock
from .lab import STORAGE, Lab
from .test_log_clocks import marks, now, shift
from .verdicts import expect

BEHIND_S = 600
HALF_WAY_S = 25


def read_and_set_clocks_under_one_leader(lab: Lab) -> str:
    """Returns a time just before the read.

    A new leader knows no earlier time, which is a known issue of its own. Nothing can forbid an
    election, so a cluster that had one is thrown away before it is judged.
    """
    early, late = WallClock(lab, "early"), WallClock(lab, "late")
    lab.plan(zones="abcd")
    for clock in (early, late):
        clock.shift(-BEHIND_S)
    for name in STORAGE[:2]:
        lab.attempt("dev", "start", name, "--no-wait", "--dir", lab.directory, env=early.env)
    lab.up(late.env)
    bucket = lab.bucket("acme")
    bucket.store(1)
    leaked_at = now()
    bucket.must("GET", "0")
    lab.order("access-log", "acme")
    leader = lab.admin("status")["leader"]
    early.shift(0)
    time.sleep(HALF_WAY_S)  # No majority of the storage nodes agrees on the time.
    shift(late, 0)
    if lab.admin("status")["leader"] == leader:
        return leaked_at
    lab.dev("down")
    shutil.rmtree(lab.directory)
    return read_and_set_clocks_under_one_leader(lab)


@pytest.mark.time_limit(300)
def test_a_read_counts_though_the_clocks_are_set_in_turn(lab: Lab) -> None:
    leaked_at = read_and_set_clocks_under_one_leader(lab)

    lab.order("reprotect", "acme", "--yes", "--leaked-at", leaked_at)

    expect(marks(lab) != [False], "a version that was read is marked as unread")
