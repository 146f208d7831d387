"""Keys and rights that backups keep, or restores bring back."""

from __future__ import annotations

import shutil

from .lab import STORAGE, VOTERS, Lab
from .scenes import acme, with_new_key
from .test_procedures import back_up
from .test_restores import restore_and_start
from .verdicts import expect, open_bug, require, within


def test_a_second_medium_at_one_path_is_not_taken_for_updated(lab: Lab) -> None:
    acme(lab)
    mounted, other = back_up(lab, "backup"), lab.scratch / "other"
    shutil.copytree(mounted, other)
    lab.order("key", "rotate", "acme")
    back_up(lab, "backup")
    lab.order("reprotect", "acme", "--without-backup", "--yes")
    mounted.rename(lab.scratch / "in-the-safe")
    other.rename(mounted)

    node = ("--node", lab.config("key-1"), "--backup-key", mounted.with_suffix(".key"))
    lab.attempt("backup", "create", mounted, *node)

    is_named = any(backup["holds_destroyed_keys"] for backup in lab.admin("backup", "list"))
    expect(is_named, "the absent medium has destroyed keys, and no backup is said to")


@open_bug("order-that-no-disk-stored")
def test_a_restore_keeps_a_revocation_that_no_storage_node_stored(lab: Lab) -> None:
    owner = acme(lab, 1)
    leaked, backup = with_new_key(owner), back_up(lab, "backup")
    for name in STORAGE:
        lab.kill(name)
    revoked = lab.attempt("access-key", "revoke", "acme", leaked.tenant.access_key, "--yes")
    require("in force" in revoked.stderr, revoked.stderr)

    restore_and_start(lab, backup)

    within(40, lambda: owner.must("GET", "0"))
    read = leaked.send("GET", "0")
    expect(read.status == 403, f"the revoked access key gets {read.status}")


def test_status_warns_if_restored_voters_no_longer_use_the_kms(lab: Lab) -> None:
    lab.plan()
    table = '\n[kms]\nwrap = ["base64"]\nunwrap = ["base64", "-d"]\n'
    as_delivered = {name: lab.config(name).read_text() for name in VOTERS}
    for name in VOTERS:
        with lab.config(name).open("a") as config:
            config.write(table)
    lab.up()
    backup = back_up(lab, "backup")
    lab.dev("down")
    for name in VOTERS:
        lab.config(name).write_text(as_delivered[name])
        (lab.home(name) / "root.key").unlink()

    restore_and_start(lab, backup)

    warns = within(5, lambda: "kms" in lab.order("status").lower())
    expect(warns, "every root key lies unwrapped on its disk, and `status` does not say so")
    lab.dev("down")
    for name, leave in zip(VOTERS, ("true", "false", "false"), strict=True):
        with lab.config(name).open("a") as config:
            config.write(f"{table}leave = {leave}\n")
    lab.up()
    expect(within(60, lambda: "kms" not in lab.order("status").lower()), "the advice did not help")


def test_another_voters_root_key_is_no_backup_key(lab: Lab) -> None:
    acme(lab)
    node = ("--node", lab.config("key-1"), "--backup-key", lab.home("key-2") / "root.key")

    done = lab.attempt("backup", "create", lab.scratch / "backup", *node)

    expect(
        done.returncode and "is a node's root key" in done.stderr,
        "the next rotation would leave nothing that opens the backup",
    )
    expect(lab.admin("backup", "list") == [], "the refused place is registered")


def test_a_copy_of_another_voters_root_key_is_no_backup_key(lab: Lab) -> None:
    acme(lab)
    copy = shutil.copy(lab.home("key-2") / "root.key", lab.scratch / "copy")
    node = ("--node", lab.config("key-1"), "--backup-key", copy)

    done = lab.attempt("backup", "create", lab.scratch / "backup", *node)

    expect(done.returncode and "root key of key-2" in done.stderr, "a voter has the backup key")


def test_a_backup_key_of_release_0_2_starts_a_folder_and_has_a_public_key(lab: Lab) -> None:
    acme(lab)
    key = lab.scratch / "old.key"
    key.write_text(f"keyfall-root-key-1 {'a7' * 32}\n")

    create = ("create", lab.scratch / "new", "--node", lab.config("key-1"))
    for command in (create, ("public-key",)):
        done = lab.attempt("backup", *command, "--backup-key", key)
        expect(not done.returncode, done.stderr)
