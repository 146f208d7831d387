"""What a control that is restored from before format 4 cannot know."""

from __future__ import annotations

import shutil
from pathlib import Path

from cluster import run

from .lab import STORAGE, VOTERS, Lab
from .test_procedures import back_up, restore
from .verdicts import expect, open_bug, require, within

FIXTURES = Path(__file__).parents[3] / "crates/app/keyfall/tests/fixtures"
FOURTH_VOTER = "key-4"


def start_in_format_3(lab: Lab) -> None:
    lab.directory.mkdir()
    run("tar", "xf", FIXTURES / "format-3.tar.xz", "-C", lab.directory)
    lab.order("pki", "renew", "--dir", lab.directory)
    for name in (*VOTERS, FOURTH_VOTER, *STORAGE[:2]):  # The third node holds the format back.
        lab.dev("start", name, "--no-wait")
    require(within(30, lambda: lab.is_ready("storage-1")), "the stored cluster does not serve")


def restore_and_start(lab: Lab, backup: Path) -> None:
    require(lab.admin("status")["format"] == 3, "the format has risen")
    restore(lab, backup, backup, backup)
    shutil.rmtree(lab.data(FOURTH_VOTER))
    node = ("--node", lab.config(FOURTH_VOTER), "--backup-key", backup.with_suffix(".key"))
    lab.order("backup", "restore", backup, "--control", *node)
    for name in (*VOTERS, FOURTH_VOTER, *STORAGE):
        lab.dev("start", name, "--no-wait")
    require(within(45, lambda: lab.admin("tenant", "create", "other")), "orders are still refused")


@open_bug("restore-before-format-4")
def test_a_restore_before_format_4_keeps_an_evicted_voter_out(lab: Lab) -> None:
    start_in_format_3(lab)
    backup = back_up(lab, "backup")
    lab.kill(FOURTH_VOTER)
    require(within(30, lambda: lab.order("node", "evict", FOURTH_VOTER, "--yes")), "no eviction")

    restore_and_start(lab, backup)

    expect(lab.member(FOURTH_VOTER)["state"] == "evicted", "it is a member again")


@open_bug("restore-before-format-4")
def test_a_restore_before_format_4_refuses_a_removed_token(lab: Lab) -> None:
    start_in_format_3(lab)
    lab.order("admin-token", "add", "dana", "--dir", lab.directory)
    kept = shutil.copy(lab.directory / "admin-dana.toml", lab.directory / "kept.toml")
    backup, old_file = back_up(lab, "backup"), (lab.home(VOTERS[0]) / "admins.toml").read_text()
    lab.order("admin-token", "remove", "dana", "--dir", lab.directory)
    for name in (*VOTERS, FOURTH_VOTER):
        (lab.home(name) / "admins.toml").write_text(old_file)

    restore_and_start(lab, backup)

    expect(lab.attempt("audit", "list", "--config", kept).returncode != 0, "the token works")


@open_bug("restore-before-format-4")
def test_a_restore_without_stored_views_evicts_two_retired_nodes_again(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(5)
    backup, retired = back_up(lab, "backup"), STORAGE[:2]
    lab.dev("add", "--count", "2")
    lab.settle()
    for name in retired:
        lab.order("node", "drain", name, "--wait", "--yes")
        lab.dev("stop", name)
    restore(lab, backup, backup, backup)
    staying = (STORAGE[2], "storage-4", "storage-5")
    for name in staying:
        for view in lab.data(name).glob("last-view.*"):  # As before format 4.
            view.unlink()
    for name in (*VOTERS, *staying):
        lab.dev("start", name, "--no-wait")
    require(
        within(30, lambda: all(lab.order("node", "resume", it) for it in retired)), "no control"
    )
    require(within(45, lambda: lab.admin("tenant", "create", "other")), "orders are still refused")

    evict = ("node", "evict", retired[0], "--yes")
    within(20, lambda: lab.attempt(*evict).returncode == 0)

    last = lab.attempt(*evict)
    expect(last.returncode == 0, "the eviction is refused", sign="data-at-risk" in last.stderr)
