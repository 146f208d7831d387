"""Tokens and backup keys that still work after they were reported."""

from __future__ import annotations

import shutil
from pathlib import Path

import pytest

from .lab import STORAGE, VOTERS, Lab
from .scenes import acme, insist
from .test_spent_tokens import new_token
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(300)


def test_a_founders_withdrawn_token_admits_no_host_after_a_resume(lab: Lab) -> None:
    lab.plan(zones="abcd")
    token, other = new_token(lab, "storage-4"), lab.scratch / "other"
    for name in (*VOTERS, *STORAGE):
        lab.dev("start", name, "--no-wait")
    insist(lab, "node", "evict", "storage-4", "--yes")
    require(within(90, lambda: lab.member("storage-4")["state"] == "evicted"), "no eviction")

    lab.attempt("node", "resume", "storage-4")

    lab.order("join", token, "--dir", other)
    with lab.serving(other / "keyfall.toml") as node:

        def has_started() -> bool:
            return '"message":"started"' in (other / "keyfall.log").read_text()

        within(60, lambda: node.poll() is not None or has_started())
    expect(not has_started(), "the other host is a member")


def steal_an_offline_backup(lab: Lab, key: Path) -> tuple[str | Path, ...]:
    """Each is made at the same path. Returns the options that would use its key again."""
    place, source = lab.scratch / "stolen", ("--node", lab.config("key-1"), "--backup-key", key)
    lab.dev("stop", "key-1")
    lab.order("backup", "create", place, *source, "--offline")
    lab.up()
    shutil.rmtree(place)
    report = lab.attempt("incident", "open", "--backup", f"key-1:{place}", "--yes")
    require(report.returncode in (0, 3), report.stderr)
    return source


def test_a_stolen_key_that_was_used_only_offline_begins_no_backup(lab: Lab) -> None:
    acme(lab)
    source = steal_an_offline_backup(lab, lab.scratch / "backup.key")

    done = lab.attempt("backup", "create", lab.scratch / "new", *source)

    expect(done.returncode != 0, "new keys are sealed under the stolen one")
    require("stolen" in done.stderr, done.stderr)

    made_apart = lab.scratch / "apart.key"
    lab.order("backup", "public-key", "--backup-key", made_apart, "--after-incident", "1")
    for key in (made_apart, lab.scratch / "fresh.key"):
        lab.order("backup", "create", key.with_suffix(""), *source[:3], key)


@open_bug("offline-backup-hides-behind-its-path")
def test_an_offline_backup_at_a_forgotten_place_has_its_stolen_key_refused(lab: Lab) -> None:
    acme(lab)
    first = ("--node", lab.config("key-1"), "--backup-key", lab.scratch / "first.key")
    lab.order("backup", "create", lab.scratch / "stolen", *first)
    shutil.rmtree(lab.scratch / "stolen")
    lab.order("backup", "forget", lab.admin("backup", "list")[0]["place"])
    source = steal_an_offline_backup(lab, lab.scratch / "second.key")

    done = lab.attempt("backup", "create", lab.scratch / "new", *source)

    expect(done.returncode != 0, "new keys are sealed under the stolen one")


@open_bug("offline-backup-hides-behind-its-path")
def test_a_second_offline_backup_that_is_stolen_from_one_place_is_a_new_theft(lab: Lab) -> None:
    acme(lab)
    steal_an_offline_backup(lab, lab.scratch / "first.key")
    second = lab.scratch / "second.key"
    lab.order("backup", "public-key", "--backup-key", second, "--after-incident", "1")
    source = steal_an_offline_backup(lab, second)

    done = lab.attempt("backup", "create", lab.scratch / "new", *source)

    expect(done.returncode != 0, "new keys are sealed under the second stolen one")
