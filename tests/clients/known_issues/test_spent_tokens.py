"""A join token that one host has used, when it is given to another."""

from __future__ import annotations

import pytest

from .lab import STORAGE, VOTERS, Lab
from .test_procedures import back_up, restore
from .verdicts import expect, open_bug, require, within


@open_bug("used-token-stays-an-identity", strict=False)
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
