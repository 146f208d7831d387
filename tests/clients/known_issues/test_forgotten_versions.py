"""Destroyed key versions that a restore must list."""

from __future__ import annotations

import pytest

from .lab import Lab
from .scenes import acme
from .test_procedures import back_up
from .test_restores import restore_and_start
from .verdicts import expect, require

LATEST = 20  # The view's history keeps a tenant's latest 16 versions.


@pytest.mark.time_limit(300)
def test_a_restore_from_an_older_backup_lists_each_destroyed_version(lab: Lab) -> None:
    acme(lab)
    older = back_up(lab, "older")
    lab.order("key", "rotate", "acme")
    lab.order("reprotect", "acme", "--without-backup", "--yes")
    for _ in range(3, LATEST - 1):
        lab.order("key", "rotate", "acme")
    back_up(lab, "newer")
    lab.order("reprotect", "acme", "--without-backup", "--again", "--yes")
    keys = {key["version"]: key["state"] for key in lab.admin("key", "list", "acme")}
    require(keys[2] == "destroyed" and LATEST in keys, f"the keys are {keys}")

    restore_and_start(lab, older)

    versions = [key["version"] for key in lab.admin("key", "list", "acme")]
    expect(2 in versions, f"the versions are {versions}", sign=LATEST in versions)
