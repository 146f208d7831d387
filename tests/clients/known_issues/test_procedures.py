"""The manual's procedures for backups."""

from __future__ import annotations

import shutil
from pathlib import Path

from .lab import VOTERS, Lab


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
