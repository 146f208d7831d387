"""Nodes that leave or join, and what stays behind."""

from __future__ import annotations

import shutil
import tomllib
from pathlib import Path

import pytest

from .lab import Lab
from .scenes import acme, problems
from .verdicts import expect, require, within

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


@pytest.mark.parametrize("is_up", [True, False])
def test_an_older_copy_of_the_folder_gives_no_members_id_away(lab: Lab, is_up: bool) -> None:
    lab.found()
    older = lab.scratch / "older"
    shutil.copytree(lab.directory, older, ignore=shutil.ignore_patterns("data"))
    lab.dev("add")
    lab.settle()
    ids = {node["id"] for node in lab.admin("node", "list")}
    if not is_up:
        lab.dev("down")

    added = lab.order("node", "add", "127.0.0.2", "--dir", older, "--json")

    listed = tomllib.loads((older / "cluster.toml").read_text())["nodes"]
    expect(listed[-1]["id"] > max(ids), "the new host gets the id of a member")
    if is_up:
        expect('"storage-4"' not in added, "the new host gets the name of a member")
        return
    # Nothing could tell the folder that the name is taken, so control must.
    lab.up()
    lab.dev("stop", "storage-4")
    config = older / "nodes/storage-4/keyfall.toml"
    with lab.serving(config) as newcomer:
        has_ended = within(60, lambda: newcomer.poll() is not None)
    log = config.with_suffix(".log").read_text()
    expect(has_ended and "another node is named" in log, f"it took a member's place: {log}")
    lab.up()


def test_two_copies_of_the_folder_give_two_new_hosts_two_ids(lab: Lab) -> None:
    lab.plan()
    copy = shutil.copytree(lab.directory, lab.scratch / "copy")

    def add(host: str, folder: Path) -> int:
        lab.order("node", "add", host, "--dir", folder)
        return int(tomllib.loads((folder / "cluster.toml").read_text())["nodes"][-1]["id"])

    expect(add("127.0.0.2", lab.directory) != add("127.0.0.3", copy), "both hosts get one id")
