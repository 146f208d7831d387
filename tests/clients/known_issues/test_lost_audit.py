"""A key voter that has lost audit entries, while their other holders are down."""

from __future__ import annotations

import shutil

import pytest

from .faults import failing
from .lab import Lab
from .verdicts import expect, require, within

LISTING = ("audit", "list", "acme", "--json")
READ = "custodian-unwrap"


def read_on_a_bare_majority(lab: Lab, voters: int = 3) -> list[str]:
    """Leaves every voter down, and an old copy of key-2. Returns those that missed the reads."""
    lab.found(voters=voters)
    names = [f"key-{n + 1}" for n in range(voters)]
    holders, others = names[: voters // 2 + 1], names[voters // 2 + 1 :]
    bucket = lab.bucket("acme")
    keys = bucket.store(10)
    lab.order("sweep", "pause", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    lab.dev("stop", "key-2")
    shutil.copytree(lab.data("key-2"), lab.scratch / "old")
    lab.dev("start", "key-2")
    lab.settle()
    for name in others:
        lab.kill(name)
    require(within(30, lambda: [bucket.must("GET", key) for key in keys]), "the reads fail")
    require(lists_reads(lab), "the reads were not audited")
    for name in holders:
        lab.kill(name)
    return others


def start(lab: Lab, *names: str) -> None:
    for name in names:
        lab.dev("start", name, "--no-wait")


def lists_reads(lab: Lab) -> bool:
    return within(45, lambda: READ in lab.order(*LISTING))


def omits_reads(lab: Lab) -> bool:
    answer = lab.attempt(*LISTING)
    return answer.returncode == 0 and READ not in answer.stdout


def replace_audit(lab: Lab, folder: str) -> None:
    audit = lab.data("key-2") / "audit"
    shutil.rmtree(audit)
    if folder == "old":
        shutil.copytree(lab.scratch / "old/audit", audit)
    else:
        audit.mkdir()


def expect_wait(lab: Lab) -> None:
    def is_shown() -> bool:
        expect(not omits_reads(lab), "the listing exits 0 without the reads")
        status = lab.attempt("status", "--json").stdout
        return "audit-waits" in status and "keyfall node abandon key-1" in status

    shown = within(45, is_shown)
    expect(shown, f"the status does not say what waits: {lab.attempt('status').stdout}")
    expect(lab.attempt("audit", "verify").returncode == 3, "the audit is verified")
    export = lab.attempt("evidence", "export", "acme", "--out", lab.scratch / "evidence")
    expect(export.returncode != 0, "evidence is exported without the reads")
    eviction = lab.attempt("node", "evict", "key-1", "--yes")
    expect(eviction.returncode == 3, "a holder of the reads is evicted")


@pytest.mark.parametrize(("folder", "voters"), [("empty", 3), ("old", 3), ("empty", 5)])
def test_a_voter_with_an_emptied_audit_does_not_vouch_for_a_listing(
    lab: Lab, folder: str, voters: int
) -> None:
    others = read_on_a_bare_majority(lab, voters)
    replace_audit(lab, folder)
    start(lab, "key-2", *others)
    expect_wait(lab)
    lab.kill("key-2")
    start(lab, "key-2")
    expect_wait(lab)
    start(lab, "key-1")
    expect(lists_reads(lab), "the reads do not come back with their holder")


def test_a_voter_whose_whole_disk_went_back_does_not_vouch_for_a_listing(lab: Lab) -> None:
    others = read_on_a_bare_majority(lab)
    shutil.rmtree(lab.data("key-2"))
    shutil.copytree(lab.scratch / "old", lab.data("key-2"))
    start(lab, "key-2", *others)
    expect(not within(10, lambda: omits_reads(lab)), "the listing exits 0 without the reads")
    start(lab, "key-1")
    expect(lists_reads(lab), "the reads do not come back with their holder")


def test_abandoning_the_last_holder_says_what_is_lost_and_ends_the_wait(lab: Lab) -> None:
    others = read_on_a_bare_majority(lab)
    replace_audit(lab, "empty")
    start(lab, "key-2", *others)
    expect_wait(lab)
    said = lab.order("node", "abandon", "key-1", "--yes", "--json")
    expect("key-2 may have lost entries" in said, "the order does not name the loss")
    expect(within(20, lambda: lab.attempt(*LISTING).returncode == 0), "the wait goes on")
    expect(within(45, lambda: lab.member("key-1")["state"] == "evicted"), "key-1 stays")


def test_a_crash_or_a_clean_reboot_beside_a_dead_voter_still_lists(lab: Lab) -> None:
    start(lab, "key-2", *read_on_a_bare_majority(lab))
    expect(lists_reads(lab), "a crash stops the listing")
    lab.dev("stop", "key-2")
    lab.order("erase-proof", lab.data("key-2"))
    start(lab, "key-2")
    expect(lists_reads(lab), "a clean reboot stops the listing")


def test_a_voter_that_is_killed_after_it_registers_keeps_its_audits_proof(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    lab.settle()
    lab.kill("key-3")
    lab.kill("key-2")
    lab.start("key-2")
    require(within(30, lambda: lab.order(*LISTING)), "a plain crash made the audit wait")
    lab.kill("key-2")
    # A start first syncs this file to store control's answer.
    fault = failing(lab, "sync", lab.data("key-2") / "superblock", "kill").begin()
    lab.start("key-2", fault.env)
    require(within(30, lambda: lab.process("key-2")["pid"] is None), "it was not killed")

    lab.start("key-2")

    lists = within(20, lambda: lab.attempt(*LISTING).returncode == 0)
    waits = "audit-waits" in lab.attempt("status", "--json").stdout
    expect(lists, "the audit waits", sign=waits)
