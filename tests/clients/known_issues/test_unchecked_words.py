"""No slip makes the cluster erase what it still needs, or show a secret that is nobody's."""

from __future__ import annotations

import json
import shutil

from .lab import VOTERS, Lab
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
