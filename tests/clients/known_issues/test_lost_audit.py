"""A key voter that has lost its audit, and nothing else."""

from __future__ import annotations

import shutil

from .lab import Lab
from .verdicts import expect, open_bug, require, within


@open_bug("emptied-audit-is-counted")
def test_a_voter_with_an_emptied_audit_does_not_vouch_for_a_listing(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    names = bucket.store(10)
    lab.order("sweep", "pause", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    lab.kill("key-3")
    for name in names:
        bucket.must("GET", name)
    listing = ("audit", "list", "acme", "--json")
    require("custodian-unwrap" in lab.order(*listing), "the reads were not audited")

    lab.kill("key-1")
    lab.kill("key-2")
    audit = lab.data("key-2") / "audit"
    shutil.rmtree(audit)
    audit.mkdir()
    for voter in ("key-2", "key-3"):
        lab.dev("start", voter, "--no-wait")

    def omits_reads() -> bool:
        answer = lab.attempt(*listing)
        return answer.returncode == 0 and "custodian-unwrap" not in answer.stdout

    expect(not within(20, omits_reads), "the listing exits 0 without the reads")
