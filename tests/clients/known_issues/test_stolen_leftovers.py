"""Tokens and backup keys that still work after they were reported."""

from __future__ import annotations

import pytest

from .lab import STORAGE, VOTERS, Lab
from .scenes import acme, insist
from .test_spent_tokens import new_token
from .verdicts import expect, require, within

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


def test_a_stolen_key_that_was_used_only_offline_begins_no_backup(lab: Lab) -> None:
    acme(lab)
    stolen = lab.scratch / "stolen"
    source = ("--node", lab.config("key-1"), "--backup-key", lab.scratch / "backup.key")
    lab.dev("stop", "key-1")
    lab.order("backup", "create", stolen, *source, "--offline")
    lab.up()
    report = lab.attempt("incident", "open", "--backup", stolen, "--yes")
    require(report.returncode in (0, 3), report.stderr)

    done = lab.attempt("backup", "create", lab.scratch / "new", *source)

    expect(done.returncode != 0, "new keys are sealed under the stolen one")
    require("stolen" in done.stderr, done.stderr)

    made_apart = lab.scratch / "apart.key"
    lab.order("backup", "public-key", "--backup-key", made_apart, "--after-incident", "1")
    for key in (made_apart, lab.scratch / "fresh.key"):
        lab.order("backup", "create", key.with_suffix(""), *source[:3], key)
