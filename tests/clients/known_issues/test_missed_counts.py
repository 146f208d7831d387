"""Reads that the audit's listing or a metric leaves out."""

from __future__ import annotations

import re

from .faults import drop_packets
from .lab import STORAGE, VOTERS, Lab, in_parallel
from .scenes import acme, insist, metrics
from .test_lost_audit import LISTING, omits_reads, read_on_a_bare_majority, replace_audit, start
from .verdicts import expect, open_bug, within


@open_bug("audit-list-omits-entries")
def test_a_listing_says_that_it_lacks_entries_after_an_abandonment(lab: Lab) -> None:
    others = read_on_a_bare_majority(lab)
    replace_audit(lab, "empty")
    start(lab, "key-2", *others)

    insist(lab, "node", "abandon", "key-1", "--yes")

    is_short = within(30, lambda: omits_reads(lab))
    expect(not is_short or lab.attempt(*LISTING).stderr, "it omits the reads, with no word")


@open_bug("reads-missing-from-unwraps-metric", strict=False)
def test_a_read_is_counted_though_its_first_voter_is_silent(lab: Lab) -> None:
    """The gateways choose whom they ask first, so it does not show in every cluster."""
    bucket = acme(lab, 60)
    lab.order("sweep", "pause", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    silent = "key-2" if lab.admin("status")["leader"] == "key-3" else "key-3"
    gateways = [bucket.through(name) for name in STORAGE]
    drop_packets(f"tcp dport {lab.member(silent)['address'].rpartition(':')[2]}")

    in_parallel(lambda n: within(30, lambda: gateways[n % 3].must("GET", str(n))), range(60), 30)

    counts = (re.findall(r"custodian_unwraps_total (\d+)", metrics(lab, it))[0] for it in VOTERS)
    counted = sum(map(int, counts))
    expect(counted >= 60, f"{counted} of 60 reads are counted")
