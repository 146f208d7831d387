"""Keys that only an abandoned voter has, or only the voters that were lost."""

from __future__ import annotations

import json
import shutil

import pytest

from cluster import run

from .lab import STORAGE, Bucket, Lab
from .scenes import acme, insist, problems
from .test_procedures import back_up
from .test_restores import restore_and_start
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(180)


def active_key(lab: Lab) -> tuple[int, str]:
    key = lab.admin("key", "list", "acme")[-1]
    return key["version"], key["fingerprint"]


def refill_under_version_2(lab: Lab) -> None:
    lab.dev("stop", "storage-3")
    shutil.rmtree(lab.data("storage-3"))
    lab.up()
    lab.settle()
    held = json.loads(lab.order("inspect", lab.data("storage-3"), "--json"))
    require({it["key_version"] for it in held} == {2}, "repair has not used the new key")


def forget_a_key(bucket: Bucket) -> tuple[int, str]:
    """Only the abandoned key-1 has the key that is returned. The disks that knew of it are away."""
    lab, image = bucket.lab, bucket.lab.scratch / "image"
    lab.dev("stop", "storage-3")
    lab.kill("key-3")
    lab.kill("key-2")
    run("cp", "-a", lab.data("key-2"), image)
    lab.start("key-2")
    insist(lab, "key", "rotate", "acme")
    key = active_key(lab)
    within(30, lambda: bucket.store(1))
    for name in ("key-1", "key-2", *STORAGE):
        lab.cut_power(name)
    shutil.rmtree(lab.data("key-2"))
    image.rename(lab.data("key-2"))
    for name in ("key-2", "key-3"):
        lab.dev("start", name, "--no-wait")

    def abandon() -> str:
        lab.attempt("node", "abandon", "key-1", *STORAGE, "--yes")
        return lab.order("tenant", "list")

    within(60, abandon)
    require(active_key(lab) != key, "control knows the key")
    for name in STORAGE[:2]:
        lab.data(name).rename(lab.scratch / name)
    for name in STORAGE:
        lab.dev("start", name, "--no-wait")
    return key


@open_bug("forgotten-keys-number-is-reused")
def test_a_forgotten_keys_number_is_not_used_again(lab: Lab) -> None:
    number, fingerprint = forget_a_key(acme(lab))

    insist(lab, "key", "rotate", "acme")

    keys = {it["version"]: it["fingerprint"] for it in lab.admin("key", "list", "acme")}
    expect(keys.get(number, fingerprint) == fingerprint, "two keys have one number")


def test_an_abandoned_voter_keeps_a_key_that_its_roster_lacks(lab: Lab) -> None:
    bucket, keys = acme(lab), lab.data("key-1") / "keys"
    lab.settle()
    roster = (keys / "roster").read_bytes()
    _, fingerprint = forget_a_key(bucket)
    (keys / "roster").write_bytes(roster)  # As if the power had failed before it was saved again.
    require(any(keys.glob(f"*{fingerprint}*")), "it never had the key")

    lab.dev("start", "key-1", "--no-wait")

    verdicts = ("has erased its keys", "keeping the keys, since no voter has this one")
    require(within(40, lambda: any(it in lab.log("key-1") for it in verdicts)), "it is undecided")
    expect(any(keys.glob(f"*{fingerprint}*")), "it erased the key's only file")


@pytest.mark.parametrize("is_repaired", [False, True])
def test_a_job_leaves_no_data_under_a_key_that_no_backup_has(lab: Lab, is_repaired: bool) -> None:
    bucket, backup = acme(lab, 1), back_up(lab, "backup")
    refusal = lab.attempt("reprotect", "acme", "--yes")
    expect(refusal.returncode == 3 and "--without-backup" in refusal.stderr, "it does not wait")
    expect("backup-needed" in lab.blockers("acme"), "status does not say why it waits")
    if is_repaired:
        refill_under_version_2(lab)

    restore_and_start(lab, backup)

    def is_read() -> bool:
        return bucket.send("GET", "0").status == 200

    require(within(40, lambda: "key-lost" in problems(lab) or is_read()), "nothing is served")
    expect(is_read(), "an object that is older than the backup is lost")

    # The revocation's new key is in no backup, and no chunk needs it.
    require(within(40, lambda: "key-lost" in problems(lab)), "no key is lost")
    insist(lab, "key", "rotate", "acme")
    places = ("--node", lab.config("key-1"), "--backup-key", backup.with_suffix(".key"))
    within(40, lambda: "lacks the keys" in lab.attempt("backup", "create", backup, *places).stderr)
    insist(lab, "key", "destroy", "acme", "--wait", "--yes")
    states = [key["state"] for key in lab.admin("key", "list", "acme")]
    expect(states == ["destroyed", "destroyed", "active"], f"the versions are {states}")
    expect(is_read(), "the job has lost the object")


def test_a_restore_lists_each_of_twenty_versions_that_were_destroyed_since(lab: Lab) -> None:
    acme(lab)
    backup = back_up(lab, "backup")
    for _ in range(20):
        lab.order("reprotect", "acme", "--without-backup", "--again", "--yes")

    restore_and_start(lab, backup)

    versions = [key["version"] for key in lab.admin("key", "list", "acme")]
    expect(2 in versions, f"the versions are {versions}", sign=20 in versions)


@pytest.mark.time_limit(300)
def test_a_restore_lists_more_destroyed_versions_than_the_view_keeps(lab: Lab) -> None:
    acme(lab)
    backup = back_up(lab, "backup")
    for _ in range(270):
        lab.order("key", "rotate", "acme")
    for _ in range(2):
        lab.order("reprotect", "acme", "--without-backup", "--again", "--yes")

    restore_and_start(lab, backup)

    versions = [key["version"] for key in lab.admin("key", "list", "acme")]
    expect(2 in versions, f"the versions are {versions}", sign=270 in versions)


def test_a_restore_lists_a_backup_that_was_begun_after_the_restored_one(lab: Lab) -> None:
    acme(lab)
    older, newer = back_up(lab, "older"), back_up(lab, "newer")
    lab.order("reprotect", "acme", "--without-backup", "--yes")

    restore_and_start(lab, older)

    holding = [it["place"] for it in lab.admin("backup", "list") if it["holds_destroyed_keys"]]
    expect(f"key-1:{newer}" in holding, f"only {holding} are said to hold a destroyed key")
