"""Waits and losses that the manual states as limits."""

from __future__ import annotations

import time

import pytest

from cluster import MIB

from .faults import WallClock, drop_packets, failing
from .lab import STORAGE, VOTERS, Lab, in_parallel
from .scenes import acme, insist, problems
from .test_keys_and_dates import after_a_reboot, retain, sign_ahead, soon, wait_in
from .verdicts import expect, open_bug, require, within


@open_bug("retention-under-slow-clocks-is-late")
def test_a_retention_that_is_set_under_slow_clocks_ends_at_its_date(lab: Lab) -> None:
    clock = WallClock(lab)
    lab.plan()
    lab.up(clock.env)
    bucket = lab.bucket("acme", locked=True)
    clock.shift(-600)
    time.sleep(3)

    delete = retain(bucket, soon())
    clock.shift(0)

    expect(within(20, lambda: delete().status == 204), f"after its date: {delete().body!r}")


@pytest.mark.parametrize(
    "signed_s", [0, pytest.param(-600, marks=open_bug("no-clock-knows-that-a-date-has-come"))]
)
def test_a_delete_past_its_date_is_not_denied_under_slow_clocks_after_an_outage(
    lab: Lab, monkeypatch: pytest.MonkeyPatch, signed_s: int
) -> None:
    clock = WallClock(lab)
    lab.plan()
    lab.up(clock.env)
    bucket = lab.bucket("acme", locked=True)
    with after_a_reboot(lab):
        time.sleep(20)
        lab.up(clock.env)
        clock.shift(-600)
        time.sleep(3)
        sign_ahead(monkeypatch, signed_s)
        delete, held = retain(bucket, soon()), retain(bucket, soon(), hold="ON")
        running = retain(bucket, soon(200))
        time.sleep(6)

        require((held().status, running().status) == (403, 403), "a sure refusal is put off")
        wait_in(delete())


def test_a_clients_fast_clock_ends_no_retention_and_counts_only_if_the_clusters_disagree(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = WallClock(lab)
    lab.plan()
    lab.up(clock.env)
    delete = retain(lab.bucket("acme", locked=True), soon(200))
    sign_ahead(monkeypatch, 400)

    expect(within(20, lambda: delete().status == 403), "a sure refusal is put off")
    clock.shift(-60)
    expect(within(20, lambda: delete().status != 403), "the client's clock does not count")
    expect(wait_in(delete()) > 60, "the wait is too short")


@open_bug("node-lost-at-the-founding")
def test_two_voters_of_three_found_a_cluster(lab: Lab) -> None:
    lab.plan()

    for name in (*VOTERS[:2], *STORAGE):
        lab.dev("start", name, "--no-wait")

    expect(within(20, lambda: lab.is_ready("storage-1")), "it waits for the third")


@pytest.mark.time_limit(360)
def test_a_job_ends_beside_two_nodes_that_take_no_calls(lab: Lab) -> None:
    """The two share a group. A range that one of them leads can still ask that one, so every
    range has a job."""
    lab.found(zones="abcde")
    buckets = lab.bucket_in_each_range()
    buckets[0].must("PUT", "first", bytes(MIB))

    def holders() -> list[str]:
        names = (f"storage-{number}" for number in range(1, 6))
        return [name for name in names if lab.admin("inspect", str(lab.data(name)))]

    require(within(20, lambda: len(holders()) == 3), "the object lacks a copy")
    pair = holders()[1:]
    for bucket in buckets:
        bucket.store(50)
    lab.order("settings", "set", "evict_after=10s")
    for name in pair:
        drop_packets(f"tcp dport {lab.member(name)['address'].rpartition(':')[2]}")

    tenants = [bucket.tenant.name for bucket in buckets]
    for tenant in tenants:
        lab.begin_job(tenant)

    # One stands down after `evict_after`, and each of its groups then waits for the other in vain.
    have_ended = within(180, lambda: all(map(lab.is_done, tenants)))
    expect(have_ended, " ".join(map(lab.blockers, tenants)))


@pytest.mark.time_limit(240)
@pytest.mark.parametrize("fault_of", ["all", "most", "one", "one-beside-a-dead-one"])
def test_reads_under_a_revoked_key_go_on_while_the_audit_cannot_be_written(
    lab: Lab, fault_of: str
) -> None:
    voters = {"all": "?", "most": "[12]"}.get(fault_of, "1")
    fault = failing(lab, "sync", f"*/key-{voters}/data/audit/*", "error")
    lab.plan()
    lab.up(fault.env)
    bucket = lab.bucket("acme")
    keys = bucket.store(10)
    lab.order("sweep", "pause", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    if fault_of == "one-beside-a-dead-one":
        lab.kill("key-3")
        insist(lab, "tenant", "quota", "acme", "--objects", "100")

    fault.begin()

    for key in keys:
        read = bucket.send("GET", key)
        expect(read.status == 200, f"it gets {read.body!r}", sign=read.status == 503)
    fault.end()
    lab.up(fault.env)
    insist(lab, "sweep", "resume", "acme")
    insist(lab, "key", "destroy", "acme", "--wait", "--yes")
    notes = lab.admin("certificate", "show", "acme")["not_scanned"]
    actions = [entry["action"] for entry in lab.audit("acme")]
    is_named = [any("singly" in it for it in notes), "unlisted-reads" in actions]
    expect(is_named == [fault_of != "one"] * 2, f"{notes}, {actions}")


@open_bug("quota-is-passed-between-counts")
def test_a_burst_of_writes_does_not_pass_the_quota(lab: Lab) -> None:
    hold = failing(lab, "sync", "*/key-*/data/control/*", "hold")
    lab.plan("lease=30s")
    lab.up(hold.env)
    bucket = lab.bucket("acme")
    bucket.store(1)
    lab.order("tenant", "quota", "acme", "--objects", "2")
    hold.begin()  # Control cannot log the result of a count before the writes have ended.

    answers = in_parallel(lambda number: bucket.send("PUT", str(number)).status, range(16))

    expect(answers.count(200) <= 2, f"{answers.count(200)} objects were stored")


def test_no_access_key_from_before_a_leak_of_every_key_works_unreported(lab: Lab) -> None:
    revoked, kept = acme(lab, 1).tenant, lab.bucket("globex").tenant

    done = lab.attempt("reprotect", "--all", "--yes")

    is_named = all(tenant.access_key in done.stderr for tenant in (revoked, kept))
    expect(done.returncode == 0 and is_named, done.stderr)
    lab.order("access-key", "add", "acme")
    lab.order("access-key", "revoke", "acme", revoked.access_key, "--yes")
    left = [key["access_key"] for key in lab.admin("access-key", "at-risk")]
    expect(left == [kept.access_key] and "access-keys-at-risk" in problems(lab), f"{left} are left")
    lab.order("access-key", "waive", "globex", "--reason", "A drill", "--yes")
    expect("access-keys-at-risk" not in problems(lab), "the waiver has ended no problem")
