"""What certificates, addenda and `inspect` say, and what an export keeps."""

from __future__ import annotations

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from .faults import failing
from .lab import Lab
from .scenes import acme, found_with, insist, outstanding_after_a_job
from .verdicts import expect, require, within

NOBODY = 65534


def certify_without_storage_4(lab: Lab) -> None:
    acme(lab, 5, zones="abcd")
    lab.dev("stop", "storage-4")
    insist(lab, "node", "evict", "storage-4", "--yes", "--wait")
    require(outstanding_after_a_job(lab) == ["storage-4"], "its disk is not outstanding")


def test_inspect_fails_on_a_folder_that_it_may_not_read(lab: Lab) -> None:
    acme(lab, 20)
    home = lab.home("storage-1")
    require(within(20, lambda: lab.admin("inspect", str(home / "data"))), "it has no copies")
    home.chmod(0o755)

    # The other user may not be able to reach the program, or the folder, by a whole path.
    with open(os.environ["KEYFALL"], "rb") as program:
        done = subprocess.run(
            [f"/proc/self/fd/{program.fileno()}", "inspect", "data", "--json"],
            pass_fds=[program.fileno()],
            cwd=home,
            user=NOBODY,
            capture_output=True,
            text=True,
        )

    expect(done.returncode, f"it exits 0, and prints {done.stdout}")


@pytest.mark.time_limit(240)
def test_resuming_a_stopped_node_does_not_revive_its_removed_disk(lab: Lab) -> None:
    found_with(lab, "--disks=2", nodes=4)
    config = lab.config("storage-4")
    insist(lab, "node", "drain", "storage-4/1", "--wait", "--yes")
    lab.dev("stop", "storage-4")
    config.write_text(re.sub(r"\[disks\]\n.*\n", "", config.read_text()))
    lab.start("storage-4")
    insist(lab, "node", "drain", "storage-4", "--wait", "--yes")
    lab.dev("stop", "storage-4")
    require(within(20, lambda: not lab.member("storage-4")["up"]), "it is still up")

    lab.order("node", "resume", "storage-4")
    lab.start("storage-4")

    require(within(40, lambda: lab.member("storage-4")["disks"][0]["up"]), "it did not return")
    expect(lab.member("storage-4")["disks"][1]["state"] != "member", "the disk is a member again")


@pytest.mark.time_limit(180)
def test_a_disk_that_was_drained_and_replaced_is_not_outstanding(lab: Lab) -> None:
    found_with(lab, "--disks=2")
    lab.bucket("acme").store(20)
    disk = Path(lab.process("storage-1")["disks"][1])
    insist(lab, "node", "drain", "storage-1/1", "--wait", "--yes")
    lab.dev("stop", "storage-1")
    shutil.rmtree(disk)
    disk.mkdir()
    lab.start("storage-1")
    require(within(30, lambda: lab.member("storage-1")["disks"][1]["up"]), "it did not start")
    lab.order("node", "resume", "storage-1/1")
    lab.settle()

    listed = outstanding_after_a_job(lab)

    expect(not listed, f"the certificate lists {listed}")


def test_a_power_cut_as_an_evicted_node_returns_invents_no_disk(lab: Lab) -> None:
    certify_without_storage_4(lab)
    superblock = lab.data("storage-4") / "superblock"
    synced, cut = superblock.read_bytes(), failing(lab, "sync", superblock, "kill").begin()
    first = lab.attempt("server", "--config", lab.config("storage-4"), env=cut.env)
    require(first.returncode < 0, "the start was not cut short")
    superblock.write_bytes(synced)
    lab.order("erase-proof", lab.data("storage-4"))

    lab.start("storage-4")

    require(within(40, lambda: "disk-erased" in lab.order("audit", "list")), "no erasure")
    is_added = within(8, lambda: "addendum" in lab.order("audit", "list", "acme"))
    expect(is_added, "it has erased its only disk, and the certificate gets no addendum")


@pytest.mark.time_limit(600)
def test_an_export_says_that_it_lacks_the_oldest_certificates(lab: Lab) -> None:
    acme(lab)
    folder = lab.scratch / "evidence"
    for _ in range(101):
        lab.order("reprotect", "acme", "--yes")

    lab.order("evidence", "export", "acme", "--out", folder)

    saved = len(list(folder.glob("acme/certificate-*.json")))
    has_caveat = "certificate" in (folder / "caveats.txt").read_text()
    expect(saved == 101 or has_caveat, f"it has {saved} of 101, and no caveat")


def test_a_certificate_counts_key_calls_from_before_a_restart(lab: Lab) -> None:
    acme(lab, 50)
    for _ in range(2):
        lab.order("key", "rotate", "acme")
    lab.order("key", "revoke", "acme", "--version=1", "--yes")
    require(within(40, lambda: lab.admin("status", "acme")["phase"] == "proven"), "no proof")
    counted = lab.admin("status", "acme")["key_calls"]
    lab.restart()

    lab.order("key", "revoke", "acme", "--version=2", "--yes")
    lab.order("key", "destroy", "acme", "--wait", "--yes")

    certified = lab.admin("certificate", "show", "acme")["rewritten"]["key_calls"]
    expect(certified >= counted, f"it has {certified} of {counted}")
