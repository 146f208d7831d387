"""Reads that the evidence or a figure leaves out."""

from __future__ import annotations

import re
import time
from contextlib import closing
from dataclasses import replace

import pytest

import raw
from cluster import MIB

from .faults import WallClock, drop_packets
from .lab import STORAGE, VOTERS, Bucket, Lab, in_parallel
from .scenes import Links, acme, insist, lines, metrics, with_new_key
from .test_exposure_evidence import fill_the_first_nodes_log, segments
from .test_log_clocks import marks, now, shift
from .test_lost_audit import LISTING, READ, read_on_a_bare_majority, replace_audit, start
from .verdicts import expect, open_bug, require, within


def test_a_listing_says_that_it_lacks_entries_after_an_abandonment(lab: Lab) -> None:
    others = read_on_a_bare_majority(lab)
    replace_audit(lab, "empty")
    start(lab, "key-2", *others)

    insist(lab, "node", "abandon", "key-1", "--yes")

    def is_silently_short() -> bool:
        listing = lab.attempt(*LISTING)
        return not (listing.returncode or listing.stderr or READ in listing.stdout)

    expect(not within(45, is_silently_short), "it omits the reads, with no word")
    expect("audit-gap" in lab.order(*LISTING), "the listing does not show the gap")


def test_a_read_is_counted_though_its_first_voter_is_silent(lab: Lab) -> None:
    """The gateways choose whom they ask first, so it does not show in every cluster."""
    bucket = acme(lab, 60)
    lab.order("sweep", "pause", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    silent = "key-2" if lab.admin("status")["leader"] == "key-3" else "key-3"
    gateways = [bucket.through(name) for name in STORAGE]
    drop_packets(f"tcp dport {lab.member(silent)['address'].rpartition(':')[2]}")

    in_parallel(lambda n: within(30, lambda: gateways[n % 3].must("GET", str(n))), range(60), 30)

    def counted() -> int:
        pattern = r"custodian_unwraps_total (\d+)"
        return sum(int(re.findall(pattern, metrics(lab, it))[0]) for it in VOTERS)

    expect(within(10, lambda: counted() >= 60), f"{counted()} of 60 reads are counted")


@pytest.mark.parametrize(
    ("behind_s", "is_corrected"),
    [
        (300, True),
        (120, False),
        (600, False),
        (20, True),
    ],
)
def test_a_read_counts_though_every_clock_was_behind_since_the_founding(
    lab: Lab, behind_s: int, is_corrected: bool
) -> None:
    clock = WallClock(lab)
    lab.plan()
    clock.shift(-behind_s)
    lab.up(clock.env)
    bucket = lab.bucket("acme")
    bucket.store(1)
    leaked_at = now()
    bucket.must("GET", "0")
    lab.order("access-log", "acme")
    shift(clock, 0 if is_corrected else -behind_s)

    lab.order("reprotect", "acme", "--yes", "--leaked-at", leaked_at)

    expect(marks(lab) != [False], "a version that was read is marked as unread")


@pytest.mark.parametrize(
    "needs_time", [False, pytest.param(True, marks=open_bug("used-access-key-shows-as-unused"))]
)
def test_a_key_is_not_listed_as_unused_after_a_crash_of_its_gateway(
    lab: Lab, needs_time: bool
) -> None:
    lab.found("lease=30s")
    bucket = with_new_key(lab.bucket("acme"))
    # A wrong signature is no use of the key, but makes the gateway fetch its secret.
    Bucket(lab, replace(bucket.tenant, secret_key="wrong")).send("HEAD")
    in_parallel(lab.kill, VOTERS)
    bucket.must("HEAD")
    lab.kill("storage-1")

    lab.up()

    key = lab.admin("access-key", "list", "acme")[1]
    expect(key["last_used_at"] or key["uses_unknown_until"], "it is listed as never used")
    expect(key["last_used_at"] or not needs_time, "its last use is listed as unknown")
    bucket.tenant.with_new_key()
    assert lab.admin("access-key", "list", "acme")[2]["uses_unknown_until"] is None


@pytest.mark.time_limit(300)
def test_the_refusal_of_an_evicted_node_that_is_cut_off_is_logged_or_in_a_gap(lab: Lab) -> None:
    bucket, links = acme(lab, zones="abcd"), Links(lab)
    for other in links.rows.keys() - {"storage-1"}:
        links.cut("storage-1", other)
    require(within(30, lambda: not lab.member("storage-1")["up"]), "it kept its lease")
    insist(lab, "node", "evict", "storage-1", "--wait", "--yes")
    answers = list[tuple[str, str]]()

    def has_fallen_silent() -> bool:
        since = now()
        try:
            answers.append((since, bucket.send("GET", "0").headers["x-amz-request-id"]))
        except ConnectionError:
            return True
        return False

    expect(within(120, has_fallen_silent, 0.5), "it answers for ever")

    for since, request in (answers[0], answers[-1]):
        log = lines(lab, "access-log", "acme", "--since", since)
        has_gap = any(it.get("gap", {}).get("node") == "storage-1" for it in log)
        expect(request in str(log) or has_gap, "the log has neither the request nor a gap")
    has_ended = within(60, lambda: not lines(lab, "access-log", "acme", "--since", now()), 1)
    expect(has_ended, "its gap has no end")


@pytest.mark.time_limit(240)
def test_a_node_with_a_new_disk_settles_only_with_its_part_of_the_log(lab: Lab) -> None:
    held = fill_the_first_nodes_log(lab)
    lab.dev("stop", "storage-1")
    lab.data("storage-1").rename(lab.scratch / "lost")

    lab.up()

    lacking = held - segments(lab, "storage-1")
    # At the founding it may have stood in for one of another gateway's three holders.
    lacking -= set.intersection(*(segments(lab, f"storage-{node}") for node in (2, 3, 4)))
    expect(not lacking, f"it is settled, and lacks {len(lacking)} files")


def test_a_download_that_spans_a_window_of_the_log_is_listed_in_it(lab: Lab) -> None:
    """None of the download's records may fall into the window."""
    bucket = acme(lab)
    bucket.must("PUT", "key", bytes(64 * MIB))
    with closing(raw.connect(bucket.tenant)) as connection:
        connection.request("GET", "/data/key", headers=raw.sign(bucket.tenant, "GET", "/data/key"))
        download = connection.getresponse()
        time.sleep(3)
        since = now()
        download.read(16 * MIB)
        until = now()
        time.sleep(3)
        download.read()

    log = lines(lab, "access-log", "acme", "--since", since, "--until", until)

    expect(log, "the log has neither the download nor a gap")
