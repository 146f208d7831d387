"""A join token that one host has used, when it is given to another."""

from __future__ import annotations

import shutil

import pytest

from .lab import STORAGE, VOTERS, Lab
from .test_procedures import back_up, restore
from .verdicts import expect, require, within


@pytest.mark.time_limit(300)
def test_a_restored_control_gives_no_key_for_a_voters_spent_token(lab: Lab) -> None:
    """The other host has neither the backup nor its key, and starts before the real voter."""
    lab.found()
    token = lab.order("node", "token", "key-3", "--dir", lab.directory).strip()
    lab.dev("stop", "key-3")
    lab.order("join", token, "--dir", lab.home("key-3"))
    lab.up()
    lab.bucket("acme")
    fingerprint = lab.admin("key", "list", "acme")[0]["fingerprint"]
    backup, other = back_up(lab, "backup"), lab.scratch / "other"
    lab.order("join", token, "--dir", other)
    lab.dev("stop", "key-3")
    refusal = lab.attempt("server", "--config", other / "keyfall.toml")
    require("already used" in refusal.stderr, "the token is not spent")
    restore(lab, backup, backup, backup)
    for name in (*VOTERS[:2], *STORAGE):
        lab.dev("start", name, "--no-wait")

    def has_key() -> bool:
        return any(other.glob(f"data/keys/*{fingerprint}*"))

    with lab.serving(other / "keyfall.toml") as node:
        within(30, lambda: node.poll() is not None or has_key())

    expect(not has_key(), "the other host has the tenant's key")


def new_token(lab: Lab, name: str) -> str:
    return lab.order("node", "token", name, "--dir", lab.directory).strip()


@pytest.mark.time_limit(300)
def test_a_restore_on_fresh_hosts_refuses_spent_tokens_and_takes_new_ones(lab: Lab) -> None:
    lab.found()
    spent = {name: new_token(lab, name) for name in VOTERS}
    lab.dev("down")
    for name in VOTERS:
        lab.order("join", spent[name], "--dir", lab.home(name))
    lab.up()
    bucket = lab.bucket("acme")
    bucket.must("PUT", "kept", b"bytes")
    backup = back_up(lab, "backup")
    lab.dev("down")
    key = ("--backup-key", backup.with_suffix(".key"))

    for name in VOTERS:
        fresh, host = new_token(lab, name), lab.home(name)
        restoring = ("backup", "restore", backup, "--control", "--node", lab.config(name), *key)
        shutil.rmtree(host)
        lab.order("join", spent[name], "--dir", host)
        refusal = lab.attempt(*restoring)
        expect(refusal.returncode == 1 and "keyfall node token" in refusal.stderr, f"{refusal}")
        expect(not list(host.glob("data/keys/*.key")), "it restored keys all the same")
        lab.order("join", fresh, "--dir", host)
        lab.order(*restoring)
    lab.up()

    expect(within(30, lambda: bucket.must("GET", "kept").body == b"bytes"), "the object differs")


@pytest.mark.time_limit(300)
def test_a_restored_control_gives_no_key_for_a_token_spent_after_the_backup(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    fingerprint = lab.admin("key", "list", "acme")[0]["fingerprint"]
    backup, other = back_up(lab, "backup"), lab.scratch / "other"
    token = new_token(lab, "key-3")
    lab.dev("stop", "key-3")
    lab.order("join", token, "--dir", lab.home("key-3"))
    lab.up()
    lab.order("join", token, "--dir", other)
    restore(lab, backup, backup, backup)
    # The storage nodes know that the token is spent, so they start last.
    for name in VOTERS[:2]:
        lab.dev("start", name, "--no-wait")

    def has_key() -> bool:
        return any(other.glob(f"data/keys/*{fingerprint}*"))

    with lab.serving(other / "keyfall.toml") as node:
        require(within(90, lambda: lab.member("key-1")["up"]), "control was not restored")
        within(10, has_key)
        for name in STORAGE:
            lab.dev("start", name, "--no-wait")
        has_ended = within(60, lambda: node.poll() is not None or has_key())

    expect(not has_key(), "the other host has the tenant's key")
    expect(has_ended, "the other host was not refused")
