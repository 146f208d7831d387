"""What a restore of every key voter forgets, or gets wrong."""

from __future__ import annotations

import re
import shutil
import time
from pathlib import Path

import pytest

from .lab import STORAGE, VOTERS, Lab
from .scenes import acme, found_with, insist, outstanding_after_a_job, problems, with_new_key
from .test_procedures import back_up, restore
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(180)


def restore_and_start(lab: Lab, backup: Path) -> None:
    restore(lab, backup, backup, backup)
    lab.dev("up")
    insist(lab, "settings", "list")


def add_keys(lab: Lab, backup: Path, key: Path) -> None:
    lab.dev("stop", "key-1")
    lab.order("backup", "restore", backup, "--node", lab.config("key-1"), "--backup-key", key)
    lab.up()


def restore_from_two_jobs_ago(lab: Lab) -> None:
    bucket, older = acme(lab, 1), back_up(lab, "older")
    lab.order("reprotect", "acme", "--without-backup", "--yes")
    bucket.store(1, prefix="later-")
    lab.order("reprotect", "acme", "--without-backup", "--yes")
    newer = back_up(lab, "newer")
    restore_and_start(lab, older)
    add_keys(lab, newer, newer.with_suffix(".key"))


def test_a_certificate_that_is_issued_again_has_no_other_jobs_list(lab: Lab) -> None:
    restore_from_two_jobs_ago(lab)
    insist(lab, "certificate", "show", "acme")
    certificate = lab.admin("certificate", "show", "acme")
    require([it["version"] for it in certificate["versions"]] == [1], "it has other versions")

    listing = lab.attempt("exposure", "acme", "--serial", str(certificate["serial"]))

    expect("later-" not in listing.stdout, "it lists an object that was never under version 1")


def test_a_version_that_was_destroyed_since_the_backup_stays_listed(lab: Lab) -> None:
    restore_from_two_jobs_ago(lab)

    versions = [key["version"] for key in lab.admin("key", "list", "acme")]

    expect(2 in versions, f"the versions are {versions}")


def test_a_newer_backup_counts_though_its_voter_is_down_at_skip_recovery(lab: Lab) -> None:
    acme(lab, 1)
    older = back_up(lab, "older")
    lab.order("reprotect", "acme", "--yes", "--without-backup")
    newer = back_up(lab, "newer")
    restore(lab, older, older, newer)
    for name in (*VOTERS[:2], *STORAGE):
        lab.dev("start", name, "--no-wait")
    insist(lab, "node", "skip-recovery", "key-1", "--yes")
    insist(lab, "settings", "list")

    lab.dev("start", "key-3", "--no-wait")

    expect(within(45, lambda: "from an older backup" in lab.log("key-3")), "nobody is told")
    expect(not lab.member("key-3")["up"], "it has dropped its backup, and joined")
    restore_and_start(lab, newer)
    insist(lab, "exposure", "acme", "--serial", "1")


def test_the_audit_is_archived_again_after_a_restore_from_before_the_archive(lab: Lab) -> None:
    acme(lab, 1)
    backup, folder = back_up(lab, "backup"), lab.scratch / "archive"
    archive = ("audit", "archive", folder, "--node", lab.config("key-1"), "--yes")
    lost = lab.admin("access-key", "add", "acme")["access_key"]
    lab.order(*archive)
    restore_and_start(lab, backup)
    later = lab.admin("access-key", "add", "acme")["access_key"]

    expect(within(30, lambda: not lab.attempt(*archive).returncode), "it cannot be archived")

    archived = lab.order("audit", "list", "--archive", folder)
    expect(lost in archived and later in archived, "the archive lacks an entry")


def test_a_restore_does_not_make_a_missing_volume_erased(lab: Lab) -> None:
    found_with(lab, "--key-learners=1")
    lab.bucket("acme").store(1)
    lab.settle()
    lab.dev("stop", "key-4")
    require(outstanding_after_a_job(lab) == ["key-4"], "the learner is not outstanding")
    backup, keys = back_up(lab, "backup"), lab.data("key-4") / "keys"
    keys.rename(lab.scratch / "volume")
    keys.mkdir(0o700)
    lab.up()
    time.sleep(4)
    require("addendum" not in lab.order("audit", "list", "acme"), "it has an addendum already")

    restore_and_start(lab, backup)

    is_erased = within(40, lambda: "addendum" in lab.order("audit", "list", "acme"))
    expect(not is_erased, "an addendum calls the volume erased, though it never came back")


def test_a_stand_in_disk_stays_outstanding_after_a_restore(lab: Lab) -> None:
    acme(lab, 20)
    backup, data, own = back_up(lab, "backup"), lab.data("storage-1"), lab.scratch / "own"
    lab.dev("stop", "storage-1")
    data.rename(own)
    lab.up()
    lab.dev("stop", "storage-1")
    data.rename(lab.scratch / "stand-in")
    own.rename(data)
    lab.up()

    restore_and_start(lab, backup)
    lab.settle()

    outstanding = outstanding_after_a_job(lab, "acme", "--without-backup")
    expect("storage-1" in outstanding, "the certificate omits the stand-in")


def test_a_restore_issues_no_second_certificate_under_one_serial(lab: Lab) -> None:
    """The backup must be made while the certificate waits for a dead voter's lease."""
    acme(lab)
    lab.order("key", "revoke", "acme", "--yes")
    require(within(30, lambda: lab.admin("status", "acme")["phase"] == "proven"), "no proof")
    lab.kill("key-2" if lab.admin("status")["leader"] == "key-3" else "key-3")
    lab.order("key", "destroy", "acme", "--after", "1s", "--yes")
    within(20, lambda: lab.admin("key", "list", "acme")[0]["state"] == "destroyed", every=0.05)
    backup = back_up(lab, "backup")
    insist(lab, "certificate", "show", "acme")
    first = lab.admin("certificate", "show", "acme")

    restore_and_start(lab, backup)

    insist(lab, "certificate", "show", "acme")
    second = lab.admin("certificate", "show", "acme")
    is_reissued = first["serial"] == second["serial"] and first["issued_at"] != second["issued_at"]
    expect(not is_reissued, f"two certificates have the serial {first['serial']}")


def test_a_key_that_was_used_since_the_backup_is_not_listed_as_unused(lab: Lab) -> None:
    bucket = with_new_key(acme(lab, 1))

    def is_used() -> bool:
        keys = {key["access_key"]: key for key in lab.admin("access-key", "list", "acme")}
        return bool(keys[bucket.tenant.access_key]["last_used_at"])

    backup = back_up(lab, "backup")
    bucket.must("GET", "0")
    require(within(30, is_used), "the use is not shown before the restore")

    restore_and_start(lab, backup)

    warns = "restore" in lab.attempt("access-key", "list", "acme").stderr
    expect(warns or within(5, is_used), "it is listed as never used")


def test_a_restore_leaves_archived_audit_out(lab: Lab) -> None:
    acme(lab)
    backup, archive = back_up(lab, "backup"), lab.scratch / "archive"
    lab.order("audit", "archive", archive, "--node", lab.config("key-1"), "--yes")
    archived = [chain.name for chain in archive.glob("audit/*.chain")]

    def kept() -> list[str]:
        return [name for name in archived if (lab.data("key-1") / "audit" / name).exists()]

    require(archived and within(30, lambda: not kept()), "the chains stayed")
    back_up(lab, "backup")

    restore(lab, backup, backup, backup)

    expect(not kept(), f"{len(kept())} archived chains take the voter's space again")


def test_automatic_backups_go_on_after_a_restore_past_a_new_credential_key(lab: Lab) -> None:
    lab.plan()
    backups, key = lab.scratch / "backups", lab.scratch / "older.key"
    backups.mkdir()
    public_key = lab.admin("backup", "public-key", "--backup-key", str(key))["public_key"]
    for name in VOTERS:
        with lab.config(name).open("a") as config:
            config.write(f'\n[backup]\ndir = "{backups}"\npublic_key = "{public_key}"\n')

    def current() -> int:
        return lab.order("backup", "list").count("current")

    lab.up()
    lab.bucket("acme").store(1)
    require(within(40, lambda: current() == 3), "there are no backups")
    lab.dev("down")
    older = shutil.copytree(backups / "key-1", lab.scratch / "older")
    lab.up()
    lab.order("reprotect", "--all", "--yes")
    require(within(60, lambda: current() == 3), "the backups did not follow")

    restore_and_start(lab, older)
    add_keys(lab, backups / "key-1", key)
    lab.order("reprotect", "acme", "--again", "--yes")

    is_kept_up = within(35, lambda: current() == 3)
    expect(is_kept_up, f"{current()} of 3 are current", sign="backup-failing" in problems(lab))


def test_status_advises_no_abandonment_that_is_refused(lab: Lab) -> None:
    acme(lab)
    restore(lab, *[back_up(lab, "backup")] * 3)
    for name in ("key-1", *STORAGE):
        lab.dev("start", name, "--no-wait")

    def is_back() -> bool:
        lab.attempt("node", "skip-recovery", "key-1", "--yes")
        return "audit-waits" in problems(lab)

    require(within(90, is_back), "control did not come back")

    for names in re.findall(r"`keyfall node abandon ((?:key-\d ?)+)`", problems(lab)):
        done = lab.attempt("node", "abandon", *names.split(), "--yes")
        expect(done.returncode == 0, done.stderr, sign="too-few-nodes" in done.stderr)


@open_bug("last-copy-keeps-job-open")
def test_a_job_ends_though_two_copies_of_a_chunk_are_under_a_lost_key(lab: Lab) -> None:
    bucket, backup = acme(lab, 1), back_up(lab, "backup")
    lab.settle()
    lab.dev("stop", "storage-3")
    lab.order("reprotect", "acme", "--yes", "--no-wait", "--without-backup")

    def versions_on(name: str) -> set[int]:
        return {row["key_version"] for row in lab.admin("inspect", str(lab.data(name)))}

    require(within(30, lambda: [*map(versions_on, STORAGE)] == [{2}, {2}, {1}]), "no rewrite")
    restore_and_start(lab, backup)
    require(within(30, lambda: "key-lost" in problems(lab)), "the key is not lost")

    insist(lab, "key", "rotate", "acme")
    insist(lab, "sweep", "resume", "acme", "--without-backup")

    require(within(30, lambda: versions_on("storage-3") == {3}), "the last copy is not rewritten")
    require(within(30, lambda: bucket.must("GET", "0")), "the object does not read")
    is_proven = within(10, lambda: lab.admin("status", "acme")["phase"] in ("proven", "done"))
    expect(is_proven, "the job gets no proof", sign="too-few-copies" in lab.blockers("acme"))


@pytest.mark.parametrize("zones", ["abc", "abcde"])
def test_a_restore_beside_a_dead_storage_node_serves(lab: Lab, zones: str) -> None:
    lab.found(zones=zones)
    *living, dead = (f"storage-{number + 1}" for number in range(len(zones)))
    bucket = lab.bucket("acme")
    bucket.store(1)
    lab.settle()
    backup = back_up(lab, "backup")
    for name in (dead, *VOTERS):
        lab.kill(name)
    restore(lab, backup, backup, backup)
    for name in (*VOTERS, *living):
        lab.dev("start", name, "--no-wait")

    insist(lab, "node", "resume", dead)

    require(within(60, lambda: all(lab.member(it)["up"] for it in living)), "they did not start")
    expect(within(45, lambda: bucket.store(1, prefix="later-") or True), "ranges have no leader")


@open_bug("restore-beside-dead-node-stops-ranges")
def test_a_restore_beside_a_dead_node_serves_after_clean_stops(lab: Lab) -> None:
    lab.found(zones="abcde")
    lab.bucket("acme").store(1)
    lab.settle()
    backup = back_up(lab, "backup")
    lab.kill("storage-5")
    restore(lab, backup, backup, backup)
    for name in (*VOTERS, *STORAGE, "storage-4"):
        lab.dev("start", name, "--no-wait")

    insist(lab, "node", "resume", "storage-5")

    require(within(60, lambda: lab.member("storage-1")["up"]), "the storage nodes did not start")
    require(within(60, lambda: lab.member("storage-4")["up"]), "the storage nodes did not start")
    has_waited = within(60, lambda: "no-quorum" in problems(lab))
    is_stuck = has_waited and not within(20, lambda: "no-quorum" not in problems(lab))
    expect(not is_stuck, "ranges have no leader")


def test_voters_of_another_restorer_join_a_control_that_serves(lab: Lab) -> None:
    acme(lab, 1)
    lab.order("admin-token", "add", "erin", "--dir", lab.directory)
    backup = back_up(lab, "backup")
    restore(lab, backup, backup, backup)
    as_erin = ("--config", lab.directory / "admin-erin.toml")
    for name in VOTERS[1:]:
        shutil.rmtree(lab.data(name))
        node = ("--node", lab.config(name), "--backup-key", backup.with_suffix(".key"))
        lab.order("backup", "restore", backup, "--control", *node, *as_erin)
    for name in (*VOTERS, *STORAGE):
        lab.dev("start", name, "--no-wait")

    def is_founded() -> bool:
        lab.attempt("node", "skip-recovery", "key-1", "--yes")
        return bool(lab.member("key-1")["up"])

    require(within(60, is_founded), "control was not restored")

    expect(within(45, lambda: all(lab.member(it)["up"] for it in VOTERS)), "they do not join")
    lab.attempt("node", "skip-recovery", "key-2", "--yes", *as_erin)
    expect(within(45, lambda: lab.order("key", "rotate", "acme")), "control has stopped")


def test_a_token_that_only_a_given_up_disk_knew_is_withdrawn_and_can_be_added_again(
    lab: Lab,
) -> None:
    acme(lab, 1)
    backup = back_up(lab, "backup")
    for name in STORAGE[:2]:
        lab.kill(name)
    add = ("admin-token", "add", "fred", "--dir", lab.directory)
    lab.order(*add)
    restore(lab, backup, backup, backup)
    for name in (*VOTERS, *STORAGE[:2]):
        lab.dev("start", name, "--no-wait")
    insist(lab, "node", "resume", STORAGE[2])
    insist(lab, "tenant", "create", "beta")

    def works() -> bool:
        as_fred = ("--config", lab.directory / "admin-fred.toml")
        return lab.attempt("tenant", "list", *as_fred).returncode == 0

    expect(not works(), "the token outlasts the disk that may know of its removal")
    expect(lab.attempt(*add).returncode == 0 and within(10, works), "it cannot be added again")
    expect(lab.attempt(*add).returncode == 1, "a token that works was replaced")
