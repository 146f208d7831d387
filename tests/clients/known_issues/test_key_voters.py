"""Key voters with a root key that cannot be reached, with a copy, or from a backup."""

from __future__ import annotations

import os
import re
import signal
import subprocess
from dataclasses import replace
from pathlib import Path
from typing import Literal

import pytest

from cluster import run

from .faults import failing
from .lab import VOTERS, Bucket, Lab
from .test_procedures import back_up, restore
from .verdicts import expect, require, within


@pytest.mark.parametrize("volume", ["hangs", "is gone"])
def test_a_leaver_erases_its_keys_though_its_root_key_cannot_be_looked_up(
    lab: Lab, volume: Literal["hangs", "is gone"]
) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    lab.settle()

    def secrets() -> list[str]:
        files = (*lab.data("key-3").glob("keys/*.key"), *lab.home("key-3").glob("*/node.pem"))
        return [file.name for file in files]

    require(len(secrets()) > 1, "the node has no keys")
    lab.dev("stop", "key-3")
    evicted = within(30, lambda: lab.attempt("node", "evict", "key-3", "--yes").returncode == 0)
    require(evicted, "the eviction was refused")
    env = None
    if volume == "hangs":
        env = failing(lab, "lookup", "*/root.key", "hang").begin().env
    else:
        config = lab.config("key-3")
        config.write_text(config.read_text().replace('"root.key"', '"unmounted/root.key"'))
        require("unmounted" in config.read_text(), "the config names its root key otherwise")
    lab.attempt("dev", "start", "key-3", "--no-wait", "--dir", lab.directory, env=env)
    expect(within(60, lambda: not secrets()), "the node keeps its keys or its identity")


def test_a_voter_votes_again_after_its_copy_was_refused(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    copy, pid = lab.scratch / "copy", lab.process("key-2")["pid"]
    os.kill(pid, signal.SIGSTOP)
    run("cp", "-a", "--sparse=always", lab.home("key-2"), copy)
    os.kill(pid, signal.SIGCONT)
    config = copy / "keyfall.toml"
    own_address = re.compile(r'^((?:listen|advertise) = ".*:)(\d+)', re.MULTILINE)
    config.write_text(own_address.sub(lambda at: f"{at[1]}{int(at[2]) + 100}", config.read_text()))
    with lab.serving(config) as process:
        try:
            process.wait(60)
        except subprocess.TimeoutExpired:
            expect(False, "the copy was not refused")

    def has_given_way() -> bool:
        return "another process has started as this node" in lab.log("key-2")

    require(within(10, has_given_way), "the copy ended before it had recovered")
    lab.order("key", "rotate", "acme")
    lab.settle()
    lab.kill("key-3")
    rotated = within(30, lambda: lab.attempt("key", "rotate", "acme").returncode == 0)
    expect(rotated, "the original has no vote")


def test_two_credential_keys_under_one_number_cost_no_secret(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    older = back_up(lab, "older")
    lab.order("reprotect", "--all", "--without-backup", "--yes")
    newer = back_up(lab, "newer")
    restore(lab, older, older, older)
    key = ("--backup-key", newer.with_suffix(".key"))
    lab.order("backup", "restore", newer, "--node", lab.config("key-1"), *key)
    lab.up()

    def second_keys(folder: Path) -> set[str]:
        """Their fingerprints. A try that control had to repeat leaves a further, unused key."""
        return {file.name.split("-")[2] for file in folder.glob(f"keys/{0:016x}-2-*.key")}

    def committed() -> set[str]:
        return {it["detail"] for it in lab.audit() if it["action"] == "replace-credential-key"}

    def has_both() -> bool:
        return len(committed()) == 2 and committed() <= second_keys(lab.data("key-1"))

    require(within(30, has_both), "the number was not used again")
    added = lab.admin("access-key", "add", "acme")
    tenant = replace(bucket.tenant, access_key=added["access_key"], secret_key=added["secret_key"])
    for name in VOTERS:
        lab.dev("stop", name)
        lab.restart_with("storage-1", {})  # It forgets the secrets that it had fetched.
        for client in (bucket, Bucket(lab, tenant)):
            expect(client.send("HEAD").status == 200, f"a secret is refused without {name}")
        lab.start(name)
        lab.settle()

    def update(name: str) -> bool:
        done = lab.attempt("backup", "create", newer, "--node", lab.config(name), *key)
        return done.returncode == 0

    both = committed()
    require(len(both & second_keys(newer)) == 1, "the newer backup lacks the lost key")
    for name in ("key-2", "key-1"):
        expect(update(name), f"{name} cannot update the backup")
        kept = second_keys(newer)
        expect(both <= kept, f"after {name}'s update it has {kept}")


def test_a_voter_replaces_a_damaged_log_on_a_volume_of_its_own(lab: Lab) -> None:
    lab.found()
    lab.settle()
    lab.dev("stop", "key-3")
    folder = lab.data("key-3") / "control"
    run("mount", "--bind", folder, folder)
    log = min(folder.rglob("*.log"))
    damaged = bytearray(log.read_bytes())
    damaged[200] ^= 1
    log.write_bytes(damaged)

    expect(lab.start("key-3").returncode == 0, "it does not start")

    lab.settle()
    kept = [file.read_bytes() for file in folder.glob("set-aside/**/*.log")]
    expect(bytes(damaged) in kept, "the damaged log is not kept")
