"""What the evidence says of nodes that have left, and what those can still get or sign."""

from __future__ import annotations

import json
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest

from .lab import Lab
from .test_former_key_nodes import evict, run_to_its_end
from .verdicts import expect, require


def backup(
    lab: Lab, verb: str, folder: Path, node: str, *options: str
) -> subprocess.CompletedProcess[str]:
    places = ("--node", str(lab.config(node)), "--backup-key", str(lab.scratch / "backup.key"))
    return lab.attempt("backup", verb, folder, *places, *options)


def key_files(data: Path) -> set[str]:
    return {file.name for file in data.glob("keys/*.key")}


@pytest.mark.parametrize("disk", ["first", "last"])
def test_only_a_key_nodes_last_disk_confirms_its_erasure(lab: Lab, disk: str) -> None:
    lab.found()
    data = lab.data("key-3")
    lab.dev("stop", "key-3")
    data.rename(lab.scratch / "first")
    lab.start("key-3")
    lab.bucket("acme").store(3)
    lab.settle()
    lab.cut_power("key-3")
    evict(lab, "key-3")
    require(lab.admin("reprotect", "acme", "--yes")["disks_outstanding"], "no disk is listed")
    data.rename(lab.scratch / "last")
    (lab.scratch / disk).rename(data)

    run_to_its_end(lab, "key-3")

    require(not key_files(data), "it erased nothing")
    addenda = lab.admin("certificate", "list")[0]["disks_accounted_for"]
    expect(addenda == int(disk == "last"), f"{addenda} addenda after a start on the {disk} disk")
    if disk == "first":
        shutil.rmtree(data)
        (lab.scratch / "last").rename(data)
        run_to_its_end(lab, "key-3")
        expect(not key_files(data), "a later start leaves the keys on its last disk")


def test_a_voter_that_had_left_is_not_restored(lab: Lab) -> None:
    lab.found()
    lab.cut_power("key-3")
    evict(lab, "key-3")
    folder = lab.scratch / "backup"
    require(not backup(lab, "create", folder, "key-1").returncode, "no backup")
    shutil.rmtree(lab.data("key-3"))

    done = backup(lab, "restore", folder, "key-3", "--control")

    expect(done.returncode and "key-1, key-2" in done.stderr, f"it says: {done}")
    expect(not key_files(lab.data("key-3")), "it has keys again")


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_a_restore_does_not_add_to_that_of_another_cluster(lab: Lab, is_cut_short: bool) -> None:
    other = Lab(lab.scratch / "other", tls=False)
    theirs, ours = lab.scratch / "theirs", lab.scratch / "ours"
    for cluster, folder in (other, theirs), (lab, ours):
        cluster.found()
        cluster.order("tenant", "create", "acme")
        cluster.order("admin-token", "add", folder.name, "--dir", cluster.directory)
        require(not backup(cluster, "create", folder, "key-1").returncode, "no backup")
        cluster.dev("down")
    data = lab.data("key-1")
    shutil.rmtree(data)
    # Both clusters' first tokens have one name, so a restore of theirs refuses our first token.
    config = str(lab.directory / "admin-ours.toml")
    slip = backup(lab, "restore", theirs, "key-1", "--control", "--config", config)
    require(not slip.returncode, f"no slip: {slip.stderr}")
    if is_cut_short:
        (data / "control.restore").unlink()  # A restore writes this last.
    before = key_files(data)

    for options in ["--control"], []:
        done = backup(lab, "restore", ours, "key-1", *options)
        expect("another cluster's" in done.stderr and key_files(data) == before, f"{done}")

    shutil.rmtree(data)
    for _ in range(2):
        done = backup(lab, "restore", ours, "key-1", "--control")
        expect(not done.returncode and "no [kms] table" in done.stderr, f"{done}")


@pytest.mark.parametrize("role", ["key", "key-learner"])
def test_a_former_key_nodes_receipt_counts_only_if_it_is_attested(lab: Lab, role: str) -> None:
    """The unknown export is one that a control made whose disks were then rolled back."""
    lab.found()
    founders = {node["name"] for node in lab.nodes()}
    lab.dev("add", "--role", role)
    (name,) = {node["name"] for node in lab.nodes()} - founders
    lab.bucket("acme").store(3)
    lab.settle()
    lab.order("reprotect", "acme", "--yes")
    config, ca = lab.directory / "one.toml", lab.directory / "ca.pem"
    url = lab.process(name)["admin_url"]
    config.write_text(f'endpoints = ["{url}"]\nca = "ca.pem"\ntoken = "{lab.token}"\n')
    known, unknown, image = (lab.scratch / it for it in ("known", "unknown", "image"))
    lab.order("evidence", "export", "acme", "--out", known, "--config", config)
    lab.dev("down")
    shutil.copytree(lab.directory / "nodes", image)
    lab.up()
    lab.order("evidence", "export", "acme", "--out", unknown, "--config", config, "--since", "1h")
    lab.dev("down")
    for node in lab.nodes():
        lab.order("erase-proof", lab.data(node["name"]))
    shutil.rmtree(lab.directory / "nodes")
    image.rename(lab.directory / "nodes")
    lab.up()
    lab.dev("stop", name)

    evict(lab, name)

    done = lab.attempt("evidence", "verify", unknown, "--ca", ca)
    expect(done.returncode == 1 and "has left" in done.stderr, f"it says: {done}")
    expect(not lab.attempt("evidence", "verify", known, "--ca", ca).returncode, "a true one fails")
    lab.order("pki", "attest", "--dir", lab.directory, "--also", unknown / "receipt.json")
    expect(not lab.attempt("evidence", "verify", unknown, "--ca", ca).returncode, "--also fails")


def test_a_true_addendum_stays_valid_once_a_signer_has_left(lab: Lab) -> None:
    lab.found(voters=5)
    lab.bucket("acme").store(3)
    lab.dev("stop", "key-5")
    evict(lab, "key-5")
    lab.order("reprotect", "acme", "--yes")
    lab.order("pki", "attest", "--dir", lab.directory)
    run_to_its_end(lab, "key-5")
    folder, ca = lab.scratch / "evidence", lab.directory / "ca.pem"
    lab.order("evidence", "export", "acme", "--out", folder)
    addendum = folder / "acme/addendum-1-1.json"
    signer = json.loads(lab.order("certificate", "verify", addendum, "--ca", ca, "--json"))[
        "signer"
    ]

    evict(lab, next(row["name"] for row in lab.admin("node", "list") if row["id"] == signer))

    for kind, path in ("certificate", addendum), ("evidence", folder):
        done = lab.attempt(kind, "verify", path, "--ca", ca)
        expect(not done.returncode, done.stderr)


def test_no_admin_config_in_the_folder_names_an_evicted_key_node(lab: Lab) -> None:
    lab.found()
    lab.order("admin-token", "add", "early", "--dir", lab.directory)
    lab.dev("stop", "key-1")

    evict(lab, "key-1")

    lab.order("node", "add", "127.0.0.2", "--role", "key", "--dir", lab.directory)
    lab.order("admin-token", "add", "late", "--dir", lab.directory)
    for file in "admin.toml", "admin-early.toml", "admin-late.toml":
        endpoints = tomllib.loads((lab.directory / file).read_text())["endpoints"]
        expect(lab.process("key-1")["admin_url"] not in endpoints, f"{file} has {endpoints}")
        require(lab.process("key-2")["admin_url"] in endpoints, f"{file} has {endpoints}")
