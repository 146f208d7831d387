"""Two voters go back to before four others were added, while the first storage nodes were down."""

from __future__ import annotations

import json
import os
import shutil
import signal
from contextlib import closing

import pytest

from cluster import run

from .lab import STORAGE, VOTERS, Lab
from .verdicts import MISHAPS, expect, open_bug, require, within

FORMER, LATER = VOTERS[1:], ("key-4", "key-5", "key-6", "key-7")


def running(lab: Lab) -> set[int]:
    return {node["pid"] for node in lab.nodes() if node["pid"]}


def send(number: signal.Signals, pids: set[int]) -> None:
    for pid in pids:
        os.kill(pid, number)


def leader_for(lab: Lab, name: str) -> str | None:
    """Only a leader with a majority lists the tenants."""
    try:
        with closing(lab.connect(name)) as connection:
            if lab.api("/tenants", through=connection).status != 200:
                return None
            return str(json.loads(lab.api("/status", through=connection).body)["leader"])
    except MISHAPS:
        return None


@pytest.mark.time_limit(480)
@pytest.mark.parametrize("witness", ["unknown to the first", "known to the first", "none"])
def test_old_disks_and_an_abandonment_give_control_no_second_leader(lab: Lab, witness: str) -> None:
    abandon_on_old_disks(lab, witness)


@open_bug("abandoning-forgets-later-voters")
@pytest.mark.time_limit(480)
def test_control_gets_no_second_leader_though_the_only_witness_has_lost_its_disk(lab: Lab) -> None:
    abandon_on_old_disks(lab, "known to the first", is_emptied=True)


def abandon_on_old_disks(lab: Lab, witness: str, *, is_emptied: bool = False) -> None:
    lab.found()
    lab.dev("down")
    for name in FORMER:
        run("cp", "-a", lab.data(name), lab.scratch / name)
    lab.up()
    if witness == "known to the first":
        lab.dev("add")
        lab.settle()
    for name in STORAGE:
        lab.dev("stop", name)
    if witness == "unknown to the first":
        lab.dev("add")
    for name in LATER:
        lab.dev("add", "--role", "key")
        if witness == "none":
            lab.kill(name)
            shutil.rmtree(lab.data(name))
            lab.start(name)
    patience_s = 120 if witness == "known to the first" else 30  # Only then must they settle.
    have_votes = within(patience_s, lambda: all(lab.member(name)["settled"] for name in LATER))
    require(have_votes or witness != "known to the first", "a storage node is no witness")
    for name in VOTERS:
        lab.cut_power(name)
    if is_emptied:
        lab.cut_power("storage-4")
        shutil.rmtree(lab.data("storage-4"))
    frozen = running(lab)
    send(signal.SIGSTOP, frozen)
    for name in FORMER:
        shutil.rmtree(lab.data(name))
        (lab.scratch / name).rename(lab.data(name))
    for name in (*FORMER, *STORAGE, *["storage-4"] * is_emptied):
        lab.dev("start", name, "--no-wait")

    def is_judged() -> bool:
        done = lab.attempt("node", "abandon", "key-1", "--yes")
        return done.returncode == 0 or (not is_emptied and "storage-4" in done.stderr)

    require(within(60, is_judged), "the order is neither taken nor refused for the later node")
    if not within(30 if have_votes and not is_emptied else 120, lambda: leader_for(lab, "key-2")):
        require(have_votes, "control has no leader, though no voter was added")
        return
    send(signal.SIGSTOP, running(lab) - frozen)
    send(signal.SIGCONT, frozen)

    expect(not within(20, lambda: leader_for(lab, "key-4") in LATER), "control has two leaders")
