"""No slip makes the cluster erase what it still needs, or show a secret that is nobody's."""

from __future__ import annotations

import hashlib
import json
import shutil
from pathlib import Path
from typing import Any

import pytest

from .lab import VOTERS, Lab
from .scenes import acme, with_new_key
from .stored import unpack_left_by
from .verdicts import within


def test_a_root_key_is_no_backup_key_nor_the_reverse(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    root, copy, made = lab.home("key-1") / "root.key", lab.scratch / "copy", lab.scratch / "made"
    shutil.copy(root, copy)
    create = ("backup", "create", lab.scratch / "backup", "--node", lab.config("key-1"))
    for command in (("backup", "public-key"), create):
        refusal = lab.attempt(*command, "--backup-key", copy)
        assert (refusal.returncode, "root key" in refusal.stderr) == (1, True)

    # An earlier release printed this public key without a word.
    copy.write_text(root.read_text().replace("root", "backup"))
    public_key = lab.order("backup", "public-key", "--backup-key", copy).strip()
    with lab.config("key-1").open("a") as config:
        config.write(f'\n[backup]\ndir = "{lab.scratch}"\npublic_key = "{public_key}"\n')
    lab.order("backup", "public-key", "--backup-key", made)
    for name, why in (("key-1", "belongs to this node's root key"), ("key-2", "has a backup key")):
        lab.dev("stop", name)
        if name == "key-2":
            shutil.copy(made, lab.home(name) / "root.key")
        refusal = lab.attempt("server", "--config", lab.config(name))
        assert (refusal.returncode, why in refusal.stderr) == (1, True)


def test_no_chain_is_archived_by_a_head_that_it_never_had(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    head = lab.admin("reprotect", "acme", "--yes")["audit_heads"][0]
    assert lab.api("/audit/close", {}).status == 200

    for wrong in ({"hash": "00" * 32}, {"entries": 100_000}):
        assert lab.api("/audit/archived", {"place": "a", "heads": [head | wrong]}).status == 400

    assert json.loads(lab.api("/audit/archived").body) == []
    assert "intact" in lab.order("audit", "verify")


def closed_chain(lab: Lab) -> tuple[Any, bytes]:
    """The head and the file of a chain that a copy in a folder has in full."""
    probe = lab.scratch / "probe"
    open_chains = json.loads(lab.api("/audit/close", {}).body)["open_chains"]
    lab.order("audit", "verify")
    back_up(lab, probe)
    files = [it for it in probe.glob("audit/*.chain") if it.stem not in open_chains]
    file = max(files, key=lambda it: it.stat().st_size)
    data, end, entries = file.read_bytes(), 0, 0
    while end < len(data):
        end, entries = end + 40 + int.from_bytes(data[end : end + 4], "little"), entries + 1
    return {"chain": file.stem, "entries": entries, "hash": data[-32:].hex()}, data


def back_up(lab: Lab, folder: Path) -> set[str]:
    key = folder.with_suffix(".key")
    lab.order("backup", "create", folder, "--node", lab.config("key-1"), "--backup-key", key)
    return {it.stem for it in folder.glob("audit/*.chain")}


def order_archive(lab: Lab, head: Any, copy: bytes | None) -> int:
    proof = {} if copy is None else {"file_sha256": hashlib.sha256(copy).hexdigest()}
    return lab.api("/audit/archived", {"place": "a", "heads": [head | proof]}).status


def test_no_chain_is_archived_without_a_copy_of_it(lab: Lab) -> None:
    acme(lab)
    head, data = closed_chain(lab)

    assert [order_archive(lab, head, it) for it in (None, b"", data[:-1])] == [400] * 3
    for wrong in ({"hash": "00" * 32}, {"entries": 100_000}):
        assert order_archive(lab, head | wrong, data) == 400

    assert json.loads(lab.api("/audit/archived").body) == []
    assert order_archive(lab, head, data) == 200
    assert json.loads(lab.api("/audit/archived").body) == [head]


@pytest.mark.time_limit(240)
def test_a_backup_keeps_the_chains_that_were_archived_before_format_6(lab: Lab) -> None:
    """A release of format 5 may have taken that order with no proof of a copy."""
    unpack_left_by(lab, "0.3.0", "archive")
    folder = lab.directory / "backup"
    held = {it.stem for it in folder.glob("audit/*.chain")}
    lab.up()
    archived = held & {it["chain"] for it in json.loads(lab.api("/audit/archived").body)}
    assert archived

    for _ in range(2):
        assert archived <= back_up(lab, folder)


def test_a_node_that_leaves_keeps_a_root_key_file_that_others_use(lab: Lab) -> None:
    lab.plan()
    shared = lab.scratch / "root.key"
    shared.write_text(f"keyfall-root-key-1 {'5c' * 32}\n")
    for name in VOTERS:
        (lab.home(name) / "root.key").symlink_to(shared)
    lab.up()
    lab.bucket("acme").store(1)

    assert within(30, lambda: lab.attempt("node", "evict", "key-3", "--yes").returncode == 0)
    assert within(60, lambda: not lab.process("key-3")["pid"])

    assert "5c" * 32 in shared.read_text()


def test_tenant_create_never_shows_an_imports_key(lab: Lab) -> None:
    lab.found()
    first = lab.admin("tenant", "create", "acme")
    rights = {"write": True, "release_locks": False, "terms": {"imports": True}}
    assert lab.api("/tenants/acme/access-keys", rights).status == 200
    added = lab.admin("access-key", "add", "acme")
    lab.order("access-key", "revoke", "acme", first["access_key"], "--yes")

    assert lab.admin("tenant", "create", "acme")["access_key"] == added["access_key"]


def test_tenant_create_shows_no_expired_key_and_a_limited_one_only_for_lack_of_another(
    lab: Lab,
) -> None:
    bucket = acme(lab)
    brief = with_new_key(bucket, "--expires", "3s")
    limits = (("--read-only",), ("--scope", "data"), ("--expires", "1h"))
    limited = [with_new_key(bucket, *it) for it in limits]
    whole = with_new_key(bucket)
    assert within(30, lambda: brief.send("GET").code == "AccessDenied")

    for shown in (bucket, whole, *limited):
        assert lab.admin("tenant", "create", "acme")["access_key"] == shown.tenant.access_key
        lab.order("access-key", "revoke", "acme", shown.tenant.access_key, "--yes")

    assert lab.attempt("tenant", "create", "acme").returncode == 1
