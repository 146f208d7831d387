"""Nodes that leave or join, and what stays behind."""

from __future__ import annotations

import shutil
import tomllib

import pytest

from .lab import Lab
from .scenes import acme, problems
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(240)


def drain_beside_a_dead_node(lab: Lab, zones: str) -> bool:
    """Returns whether the drain was accepted."""
    acme(lab, 20, zones=zones)
    lab.kill("storage-4")
    require(within(30, lambda: not lab.member("storage-4")["up"]), "it is not shown as down")
    is_accepted = lab.attempt("node", "drain", "storage-3", "--yes").returncode == 0
    lab.order("settings", "set", "evict_after=10s")
    return is_accepted


def test_a_drain_beside_a_dead_node_crowds_no_zone(lab: Lab) -> None:
    is_accepted = drain_beside_a_dead_node(lab, "aabbcc")

    is_crowded = is_accepted and within(90, lambda: "zones-shared" in problems(lab))
    expect(not is_crowded, "groups have two copies in one zone")


def test_a_drain_beside_a_dead_node_holds_up_no_job(lab: Lab) -> None:
    is_accepted = drain_beside_a_dead_node(lab, "abcd")

    lab.begin_job("acme")

    expect(within(40, lambda: lab.is_done("acme")), lab.blockers("acme"), sign=is_accepted)


@pytest.mark.parametrize(
    "is_up", [True, pytest.param(False, marks=open_bug("older-folder-reuses-node-id"))]
)
def test_an_older_copy_of_the_folder_gives_no_members_id_away(lab: Lab, is_up: bool) -> None:
    lab.found()
    older = lab.scratch / "older"
    shutil.copytree(lab.directory, older, ignore=shutil.ignore_patterns("data"))
    lab.dev("add")
    lab.settle()
    ids = {node["id"] for node in lab.admin("node", "list")}
    if not is_up:
        lab.dev("down")

    added = lab.attempt("node", "add", "127.0.0.2", "--dir", older, "--json")

    expect('"storage-4"' not in added.stdout, "the new host gets the name and id of a member")
    listed = tomllib.loads((older / "cluster.toml").read_text())["nodes"]
    expect(listed[-1]["id"] > max(ids), "the new host gets the id of a member")
