"""The manual's procedures for backups."""

from __future__ import annotations

import shutil
from pathlib import Path

from .lab import VOTERS, Lab
from .verdicts import expect, require


def back_up(lab: Lab, name: str) -> Path:
    folder, key = lab.scratch / name, lab.scratch / f"{name}.key"
    lab.order("backup", "create", folder, "--node", lab.config("key-1"), "--backup-key", key)
    return folder


def restore(lab: Lab, *backups: Path) -> None:
    """Every voter has lost its disk, and gets one of these."""
    lab.dev("down")
    for name, folder in zip(VOTERS, backups, strict=True):
        shutil.rmtree(lab.data(name))
        key = ("--backup-key", folder.with_suffix(".key"))
        lab.order("backup", "restore", folder, "--control", "--node", lab.config(name), *key)


def test_a_node_that_was_drained_after_the_backup_stays_out(lab: Lab) -> None:
    lab.found(zones="abcc")
    lab.bucket("acme").store(5)
    backup = back_up(lab, "backup")
    lab.order("node", "drain", "storage-4", "--wait", "--yes")
    require(lab.member("storage-4")["state"] == "drained", "the drain did not end")
    for name in VOTERS:
        lab.kill(name)

    restore(lab, *[backup] * 3)
    lab.up()

    expect(lab.member("storage-4")["state"] != "member", "it is a member again")
