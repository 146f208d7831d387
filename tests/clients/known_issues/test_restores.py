"""What a restored control makes of changes that came after its backup."""

from __future__ import annotations

import shutil

from .lab import STORAGE, VOTERS, Lab
from .test_procedures import back_up, restore
from .verdicts import expect, open_bug, require, within


@open_bug("evicted-voter-returns-during-restore")
def test_an_evicted_voter_that_starts_during_a_restore_stays_out(lab: Lab) -> None:
    lab.found()
    lab.dev("add", "--role", "key")
    lab.settle()
    folder, staying = back_up(lab, "old"), ("key-1", "key-2", "key-4")
    lab.kill("key-3")
    require(within(30, lambda: lab.order("node", "evict", "key-3", "--yes")), "no eviction")
    require(within(30, lambda: lab.member("key-3")["state"] == "evicted"), "it is not out")
    lab.bucket("acme")

    lab.dev("down")
    for name in staying:
        shutil.rmtree(lab.data(name))
        key = ("--backup-key", folder.with_suffix(".key"))
        lab.order("backup", "restore", folder, "--control", "--node", lab.config(name), *key)
        lab.dev("start", name, "--no-wait")
    lab.order("node", "skip-recovery", "key-1", "--yes")
    require(within(30, lambda: lab.member("key-1")["up"]), "control is not back")
    starts = lab.log("key-3").count('"message":"started"')

    def is_back() -> bool:
        lab.attempt("dev", "start", "key-3", "--no-wait", "--dir", lab.directory)
        return lab.log("key-3").count('"message":"started"') > starts

    within(20, is_back)
    for name in STORAGE:
        lab.dev("start", name, "--no-wait")
    require(within(45, lambda: lab.admin("tenant", "create", "other")), "orders are still refused")

    expect(lab.member("key-3")["state"] == "evicted", "it is a member again")


@open_bug("backup-keeps-key-that-control-forgot")
def test_a_backup_gives_up_a_key_that_was_made_and_destroyed_after_the_restored_one(
    lab: Lab,
) -> None:
    lab.found()
    lab.bucket("acme")
    first = back_up(lab, "first")
    lab.order("reprotect", "acme", "--yes")
    fingerprint = lab.admin("key", "list", "acme")[-1]["fingerprint"]
    second = back_up(lab, "second")
    lab.order("reprotect", "acme", "--again", "--yes")
    third = back_up(lab, "third")
    node = ("--node", lab.config(VOTERS[0]))

    restore(lab, first, first, first)
    lab.dev("up")
    require(within(30, lambda: lab.admin("tenant", "create", "other")), "orders are still refused")
    lab.dev("stop", VOTERS[0])
    for folder in second, third:
        lab.order("backup", "restore", folder, *node, "--backup-key", folder.with_suffix(".key"))
    lab.start(VOTERS[0])
    lab.settle()
    done = lab.attempt(
        "backup", "create", second, *node, "--backup-key", lab.scratch / "second.key"
    )

    is_kept = any(fingerprint in file.name for file in (second / "keys").iterdir())
    expect(not is_kept, done.stderr, sign="restore from it" in done.stderr)
