"""Upgrades from format 4, and restores of its backups."""

from __future__ import annotations

import shutil
import time
import tomllib
from pathlib import Path

import pytest

from .lab import STORAGE, VOTERS, Lab
from .scenes import insist, problems
from .stored import FOURTH_VOTER, run_in_format, unpack_and_renew
from .test_procedures import back_up
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(180)


def start(lab: Lab, *names: str) -> None:
    for name in names:
        lab.dev("start", name, "--no-wait")
    require(within(60, lambda: all(map(lab.is_ready, names))), "the nodes did not start")


def end_upgrade(lab: Lab) -> None:
    lab.up()
    require(within(30, lambda: lab.admin("status")["format"] > 4), "the format did not rise")


def restore_four_voters(lab: Lab, backup: Path) -> None:
    lab.dev("down")
    for name in (*VOTERS, FOURTH_VOTER):
        shutil.rmtree(lab.data(name))
        node = ("--node", lab.config(name), "--backup-key", backup.with_suffix(".key"))
        lab.order("backup", "restore", backup, "--control", *node)


@open_bug("upgrade-beside-dead-voter")
def test_an_upgrade_beside_a_dead_key_voter_serves(lab: Lab) -> None:
    unpack_and_renew(lab, 4)

    for name in (*VOTERS, *STORAGE):
        lab.dev("start", name, "--no-wait")

    serves = within(20, lambda: lab.is_ready("storage-1"))
    expect(serves, "all wait for the dead voter", sign="cannot vote" in lab.log("key-1"))


def test_a_key_learner_starts_after_a_restore_from_format_4(lab: Lab) -> None:
    run_in_format(lab, 4)
    lab.order("node", "add", "learner=127.75.70.1", "--role=key-learner", "--dir", lab.directory)
    start(lab, "learner")
    restore_four_voters(lab, back_up(lab, "backup"))
    for superblock in lab.data("learner").rglob("superblock"):
        superblock.unlink()  # The release of format 4 wrote none.
    start(lab, *VOTERS, FOURTH_VOTER, *STORAGE)

    lab.dev("start", "learner", "--no-wait")

    is_up = within(20, lambda: lab.log("learner").count('"message":"started"') == 2)
    expect(is_up, "it does not start", sign="waiting for a voter" in lab.log("learner"))


def test_a_restore_from_format_4_keeps_the_last_exposure_list(lab: Lab) -> None:
    unpack_and_renew(lab, 4)
    end_upgrade(lab)
    serial = str(lab.admin("certificate", "show", "finished")["serial"])
    insist(lab, "exposure", "finished", "--serial", serial)

    restore_four_voters(lab, lab.directory / "backup")
    lab.up()

    listing = lab.attempt("exposure", "finished", "--serial", serial)
    expect(listing.returncode == 0, listing.stderr, sign="has no list" in listing.stderr)


def test_a_certificate_whose_job_is_open_at_the_upgrade_keeps_its_list(lab: Lab) -> None:
    run_in_format(lab, 4)
    lab.bucket("acme").store(3)
    lab.order("key", "rotate", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    lab.order("key", "destroy", "acme", "--version", "1", "--wait", "--yes")
    serial = str(lab.admin("certificate", "show", "acme")["serial"])

    end_upgrade(lab)

    listing = lab.attempt("exposure", "acme", "--serial", serial)
    expect(listing.returncode == 0, listing.stderr, sign="has no list" in listing.stderr)


def test_the_audit_heeds_trust_syncs_right_after_the_upgrade(lab: Lab) -> None:
    run_in_format(lab, 4)
    end_upgrade(lab)
    lab.order("settings", "set", "trust_syncs=true")
    time.sleep(6)
    for name in (*VOTERS, FOURTH_VOTER):
        lab.cut_power(name)

    start(lab, *VOTERS)

    is_listed = within(20, lambda: lab.attempt("audit", "list", "finished").returncode == 0)
    expect(is_listed, "the audit waits for the dead voter", sign="audit-waits" in problems(lab))


def test_a_node_that_was_drained_in_format_4_stays_out_after_a_restore(lab: Lab) -> None:
    run_in_format(lab, 4)
    lab.order("node", "add", "storage-4=127.75.70.1@d", "--dir", lab.directory)
    start(lab, "storage-4")
    backup = back_up(lab, "backup")
    insist(lab, "node", "drain", "storage-4", "--wait", "--yes")
    time.sleep(2)
    for name in VOTERS:
        lab.kill(name)

    restore_four_voters(lab, backup)
    lab.dev("up")

    expect(not within(40, lambda: lab.member("storage-4")["groups"]), "it gets groups again")


def test_a_new_token_adds_no_setting_that_format_4_does_not_know(lab: Lab) -> None:
    def settings() -> set[str]:
        return set(tomllib.loads((lab.directory / "cluster.toml").read_text())["settings"])

    run_in_format(lab, 4)

    lab.order("admin-token", "add", "dana", "--dir", lab.directory)

    expect("access_log_bytes" not in settings(), "the earlier release would refuse cluster.toml")
