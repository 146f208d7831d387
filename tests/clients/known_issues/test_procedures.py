"""The manual's procedures for certificates and backups."""

from __future__ import annotations

import json
import shutil
import signal
import time
from pathlib import Path

from .lab import VOTERS, Lab
from .verdicts import expect, open_bug, require, within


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


@open_bug("delivery-locks-out-copied-node")
def test_a_node_that_was_set_up_by_copying_restarts_after_a_delivery(lab: Lab) -> None:
    lab.plan()
    for name in (*VOTERS, "storage-1", "storage-2"):
        lab.dev("start", name, "--no-wait")
    host = lab.scratch / "host"
    config, log = host / "keyfall.toml", host / "keyfall.log"

    def deliver(valid_for: str) -> None:
        options = ("--dir", lab.directory, "--valid-for", valid_for)
        lab.order("join", lab.order("node", "token", "storage-3", *options).strip(), "--dir", host)

    deliver("1h")
    with lab.serving(config):
        lab.settle()
    shutil.rmtree(host)
    shutil.copytree(lab.home("storage-3"), host)
    with lab.serving(config) as node:
        require(within(20, lambda: '"started"' in log.read_text()), "the copy did not start")
        lab.order("pki", "renew", "--dir", lab.directory)
        deliver("4s")
        node.send_signal(signal.SIGHUP)
        time.sleep(6)

    with lab.serving(config) as node:
        within(20, lambda: node.poll() is not None or '"started"' in log.read_text())
    expect("token expired" not in log.read_text(), log.read_text()[-200:])


@open_bug("recalled-tenant-gets-empty-credentials")
def test_tenant_create_gives_no_empty_credentials_after_a_restore(lab: Lab) -> None:
    lab.found()
    lab.bucket("earlier")
    backup = back_up(lab, "backup")
    lab.bucket("later").store(1)
    restore(lab, backup, backup, backup)
    lab.dev("up")
    require(within(30, lambda: lab.admin("key", "list", "later")), "the tenant was not recalled")
    require(within(30, lambda: lab.admin("tenant", "create", "other")), "orders are still refused")

    done = lab.attempt("tenant", "create", "later", "--json")

    expect(done.returncode != 0 or json.loads(done.stdout)["secret_key"], done.stdout)


@open_bug("older-backup-wins")
def test_the_newest_of_the_restored_backups_counts(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    older = back_up(lab, "older")
    lab.order("reprotect", "acme", "--yes")
    newer = back_up(lab, "newer")

    restore(lab, older, older, newer)
    for name in VOTERS[:2]:
        lab.start(name)
    lab.dev("up")

    require(within(30, lambda: lab.admin("tenant", "create", "other")), "orders are still refused")
    serials = [certificate["serial"] for certificate in lab.admin("certificate", "list")]
    problems = lab.admin("status")["problems"]
    expect(1 in serials or "key-3" in str(problems), f"its certificate is gone; status: {problems}")
