"""Migrations from format 4, and restores of its backups."""

from __future__ import annotations

import shutil
import time

import pytest

from cluster import Tenant

from .lab import STORAGE, VOTERS, Bucket, Lab
from .scenes import insist, problems
from .stored import FOURTH_VOTER, start_without_fourth_voter, unpack_and_renew, unpack_left_by
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(180)


def start(lab: Lab, *names: str) -> None:
    for name in names:
        lab.dev("start", name, "--no-wait")
    require(within(60, lambda: all(map(lab.is_ready, names))), "the nodes did not start")


def restore(lab: Lab, *voters: str) -> None:
    """From the backup that the old release made."""
    backup = lab.directory / "backup"
    for name in voters:
        shutil.rmtree(lab.data(name))
        node = ("--node", lab.config(name), "--backup-key", backup.with_suffix(".key"))
        lab.order("backup", "restore", backup, "--control", *node)


def unpack_eventful(lab: Lab) -> None:
    """That release had a key learner. It destroyed one of two revoked versions, and made a backup.

    It then drained storage-4.
    """
    unpack_left_by(lab, "8b37ca8", "drain")


@open_bug("upgrade-beside-dead-voter")
def test_a_migration_beside_a_dead_key_voter_serves(lab: Lab) -> None:
    unpack_and_renew(lab, 4)

    for name in (*VOTERS, *STORAGE):
        lab.dev("start", name, "--no-wait")

    serves = within(20, lambda: lab.is_ready("storage-1"))
    expect(serves, "all wait for the dead voter", sign="cannot vote" in lab.log("key-1"))


def test_a_migration_beside_a_dead_key_voter_ends_once_the_wait_is_skipped(lab: Lab) -> None:
    unpack_and_renew(lab, 4)

    start_without_fourth_voter(lab)

    assert lab.admin("status")["format"] > 6
    lab.bucket("acme").store(1)


def test_a_key_learner_starts_after_a_restore_from_format_4(lab: Lab) -> None:
    unpack_eventful(lab)
    restore(lab, *VOTERS)
    start(lab, *VOTERS, *STORAGE)

    lab.dev("start", "key-4", "--no-wait")

    is_up = within(20, lambda: lab.has_started("key-4"))
    expect(is_up, "it does not start", sign="waiting for a voter" in lab.log("key-4"))


def test_a_restore_from_format_4_keeps_the_last_exposure_list(lab: Lab) -> None:
    unpack_and_renew(lab, 4)
    lab.up()
    serial = str(lab.admin("certificate", "show", "finished")["serial"])
    insist(lab, "exposure", "finished", "--serial", serial)

    lab.dev("down")
    restore(lab, *VOTERS, FOURTH_VOTER)
    lab.up()

    listing = lab.attempt("exposure", "finished", "--serial", serial)
    expect(listing.returncode == 0, listing.stderr, sign="has no list" in listing.stderr)


def test_a_certificate_whose_job_is_open_at_the_migration_keeps_its_list(lab: Lab) -> None:
    unpack_eventful(lab)

    lab.up()

    serial = str(lab.admin("certificate", "show", "acme")["serial"])
    listing = lab.attempt("exposure", "acme", "--serial", serial)
    expect(listing.returncode == 0, listing.stderr, sign="has no list" in listing.stderr)


def test_the_audit_heeds_trust_syncs_right_after_the_migration(lab: Lab) -> None:
    unpack_and_renew(lab, 4)
    lab.up()
    lab.order("settings", "set", "trust_syncs=true")
    time.sleep(6)
    for name in (*VOTERS, FOURTH_VOTER):
        lab.cut_power(name)

    start(lab, *VOTERS)

    is_listed = within(20, lambda: lab.attempt("audit", "list", "finished").returncode == 0)
    expect(is_listed, "the audit waits for the dead voter", sign="audit-waits" in problems(lab))


def test_a_node_that_was_drained_in_format_4_stays_out_after_a_restore(lab: Lab) -> None:
    unpack_eventful(lab)

    restore(lab, *VOTERS)
    lab.dev("up")

    expect(not within(40, lambda: lab.member("storage-4")["groups"]), "it gets groups again")


@open_bug("upgrade-beside-dead-voter")
def test_a_migration_after_a_crash_serves_beside_a_dead_storage_node(lab: Lab) -> None:
    """Under that release storage-3 and storage-1 were killed, and then the rest stopped."""
    unpack_left_by(lab, "8b37ca8", "crash")
    start(lab, *VOTERS)

    for name in STORAGE[:2]:
        lab.dev("start", name, "--no-wait")
    require(within(60, lambda: all(map(lab.has_started, STORAGE[:2]))), "the nodes did not start")

    keys = lab.admin("tenant", "create", "beta")
    url = lab.process("storage-2")["s3_url"]
    bucket = Bucket(lab, Tenant(lab, "beta", keys["access_key"], keys["secret_key"], url))
    if bucket.send("PUT").status != 200:
        require(within(30, lambda: "no-quorum" in problems(lab)), "it fails for another reason")
        status = bucket.send("PUT").status
        expect(status == 200, "the ranges wait for the dead node", sign=status == 503)
