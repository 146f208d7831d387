"""No wrong clock hides a read from the access log or from the exposure list."""

from __future__ import annotations

import json
import os
import signal
import time
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from typing import Any

import pytest

from .faults import WallClock
from .lab import STORAGE, VOTERS, Bucket, Lab
from .verdicts import expect, require, within

# A node sees a shift within a second, and the others hear of it with their next leases.
SPREADS_S = 5
ONE_OR_ALL = pytest.mark.parametrize(
    "nodes", [STORAGE[:1], [*STORAGE, *VOTERS]], ids=["one-clock", "all-clocks"]
)


def now() -> str:
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def lines(lab: Lab, *arguments: str) -> list[Any]:
    return [json.loads(line) for line in lab.order(*arguments, "--json").splitlines()]


def found_with_clock(lab: Lab, nodes: list[str]) -> tuple[Bucket, WallClock]:
    clock = WallClock(lab)
    lab.plan()
    lab.up(clock.env if len(nodes) > 1 else None)
    lab.restart_with(STORAGE[0], clock.env)
    lab.settle()
    bucket = lab.bucket("acme")
    bucket.store(2, prefix="scan-")
    return bucket, clock


def shift(clock: WallClock, seconds: int) -> None:
    clock.shift(seconds)
    time.sleep(SPREADS_S)


def read_and_crash(lab: Lab, bucket: Bucket) -> str:
    """Returns a time just before the read, whose record is nearly always lost."""
    process, before = lab.process(STORAGE[0])["pid"], now()
    bucket.must("GET", "scan-0")
    os.kill(process, signal.SIGSTOP)
    lab.kill(STORAGE[0])
    return before


def marks(lab: Lab) -> list[bool | None]:
    return [row["read"] for row in lines(lab, "exposure", "acme")]


@pytest.mark.parametrize("offset_s", [-300, 600])
def test_a_read_through_a_node_with_a_wrong_clock_has_its_true_date(
    lab: Lab, offset_s: int
) -> None:
    bucket, clock = found_with_clock(lab, [STORAGE[0]])
    shift(clock, offset_s)
    leaked_at = now()
    bucket.must("GET", "scan-0")
    time.sleep(2)

    log = lines(lab, "access-log", "acme", "--since", leaked_at, "--until", now())
    expect("GetObject" in [line.get("operation") for line in log], f"the log has only {log}")
    lab.order("reprotect", "acme", "--yes", "--leaked-at", leaked_at)
    expect(marks(lab)[0], "a version that was read is not marked")


@ONE_OR_ALL
def test_a_read_stays_listed_once_a_fast_clock_is_corrected(lab: Lab, nodes: list[str]) -> None:
    bucket, clock = found_with_clock(lab, nodes)
    shift(clock, 600)
    bucket.must("GET", "scan-0")
    shift(clock, 0)
    lab.restart_with(STORAGE[0], clock.env)
    lab.settle()

    log = lines(lab, "access-log", "acme")
    expect("GetObject" in [line.get("operation") for line in log], f"the log has only {log}")


@ONE_OR_ALL
def test_a_crash_after_a_clock_went_back_leaves_a_gap(lab: Lab, nodes: list[str]) -> None:
    bucket, clock = found_with_clock(lab, nodes)
    shift(clock, 600)
    bucket.must("HEAD", "scan-1")
    lines(lab, "access-log", "acme")
    shift(clock, 0)
    leaked_at = read_and_crash(lab, bucket)
    time.sleep(2)

    log = lines(lab, "access-log", "acme", "--since", leaked_at, "--until", now())
    expect(log, "the log has neither the read nor a gap")


@pytest.mark.time_limit(240)
@pytest.mark.parametrize(
    ("restarts", "nodes"),
    [
        pytest.param(False, STORAGE[:1], id="stays-down"),
        pytest.param(True, STORAGE[:1], id="restarts"),
        pytest.param(True, [*STORAGE, *VOTERS], id="all-clocks"),
    ],
)
def test_a_crash_just_after_a_small_correction_has_its_read_in_the_gap(
    lab: Lab, restarts: bool, nodes: list[str]
) -> None:
    """The read's record may be stored before the crash."""
    bucket, clock = found_with_clock(lab, nodes)
    shift(clock, 25)

    def stored() -> int:
        return sum(it.stat().st_size for it in (lab.data(STORAGE[0]) / "access-log").iterdir())

    before = stored()
    bucket.must("HEAD", "scan-1")
    require(within(30, lambda: stored() > before, 0.05), "no batch was stored")
    clock.shift(0)
    time.sleep(1.1)  # The next batch is due two seconds after that one.
    since, until = read_and_crash(lab, bucket), now()
    if restarts:
        time.sleep(26)
        lab.up(clock.env)

    log = lines(lab, "access-log", "acme", "--since", since)

    is_in_gap = any(it["gap"]["from"] <= until for it in log if "gap" in it)
    expect(is_in_gap or "GetObject" in str(log), f"the log has only {log}")


def test_a_start_under_a_slow_clock_hides_no_gap_of_a_crash(lab: Lab) -> None:
    bucket, clock = found_with_clock(lab, [STORAGE[0]])
    lines(lab, "access-log", "acme")
    time.sleep(1)
    leaked_at = read_and_crash(lab, bucket)
    clock.shift(-120)
    lab.start(STORAGE[0], clock.env)
    lab.settle()
    shift(clock, 0)

    lab.order("reprotect", "acme", "--yes", "--leaked-at", leaked_at)
    expect(marks(lab)[0] is not False, "a version that was read is marked as unread")


@pytest.mark.parametrize("ahead_s", [600, 25])
def test_a_read_counts_though_every_clock_was_ahead_at_the_revocation(
    lab: Lab, ahead_s: int
) -> None:
    bucket, clock = found_with_clock(lab, [*STORAGE, *VOTERS])
    shift(clock, ahead_s)
    lab.order("reprotect", "acme", "--yes")
    shift(clock, 0)

    bucket.must("GET", "scan-0")

    expect(marks(lab)[0] is not False, "a version that was read is marked as unread")


def found_with_voters_clock(lab: Lab) -> tuple[Bucket, WallClock]:
    clock = WallClock(lab)
    lab.plan()
    for name in VOTERS:
        lab.attempt("dev", "start", name, "--no-wait", "--dir", lab.directory, env=clock.env)
    lab.up()
    bucket = lab.bucket("acme")
    bucket.store(2, prefix="scan-")
    return bucket, clock


def test_a_leader_whose_clock_is_ahead_hides_no_read_after_the_revocation(lab: Lab) -> None:
    bucket, clock = found_with_voters_clock(lab)
    bucket.must("GET", "scan-1")
    shift(clock, 600)
    lab.order("reprotect", "acme", "--yes")

    bucket.must("GET", "scan-0")

    expect(marks(lab) == [True, False], f"the marks are {marks(lab)}")


def test_a_leader_whose_clock_is_behind_ends_a_gap_with_the_lease(lab: Lab) -> None:
    bucket, clock = found_with_voters_clock(lab)
    shift(clock, -600)
    before = read_and_crash(lab, bucket)
    require(within(30, lambda: not lab.member(STORAGE[0])["up"]), "it kept its lease")
    time.sleep(4)

    def has_gap(since: str) -> bool:
        gaps = [line.get("gap") for line in lines(lab, "access-log", "acme", "--since", since)]
        return any(gap and not gap.get("only_refusals") for gap in gaps)

    expect(has_gap(before), "the gap ends before the crash")
    expect(not has_gap(now()), "the gap outlasts the lease")


@pytest.mark.time_limit(240)
def test_a_leader_whose_clock_is_behind_hides_no_gap_of_silent_nodes(lab: Lab) -> None:
    clock, behind_s = WallClock(lab), 15
    lab.found("lease=30s")
    bucket = lab.bucket("acme")
    time.sleep(behind_s)  # A gap that seems to end before its node joined is widened anyway.
    since = now()
    bucket.must("HEAD")
    for name in (*STORAGE, *VOTERS):
        lab.kill(name)
    clock.shift(-behind_s)
    for name in VOTERS:
        lab.attempt("dev", "start", name, "--no-wait", "--dir", lab.directory, env=clock.env)
    require(within(60, lambda: lab.order("access-log", "acme")), "the key nodes do not answer")

    expect(lines(lab, "access-log", "acme", "--since", since), "it has no request and no gap")


def test_a_clock_that_was_far_ahead_leaves_no_long_gap(lab: Lab) -> None:
    bucket, clock = found_with_clock(lab, [STORAGE[0]])
    shift(clock, 400 * 86_400)
    bucket.send("HEAD", "scan-1")
    lines(lab, "access-log", "acme")
    lab.kill(STORAGE[0])
    require(within(30, lambda: not lab.member(STORAGE[0])["up"]), "it kept its lease")
    time.sleep(4)

    lab.order("reprotect", "acme", "--yes", "--no-wait")

    require(within(30, lambda: not lab.attempt("exposure", "acme").returncode), "no list")
    expect(marks(lab) == [False, False], "the gap outlasts the lease")


def test_an_answer_has_the_right_date_once_a_fast_clock_is_corrected(lab: Lab) -> None:
    bucket, clock = found_with_clock(lab, [STORAGE[0]])

    def dates_are(ahead: bool) -> bool:
        # Each thread of the node may have a date of its own.
        dates = [parsedate_to_datetime(bucket.send("HEAD").headers["date"]) for _ in range(20)]
        return all((date.timestamp() > time.time() + 300) == ahead for date in dates)

    clock.shift(600)
    require(within(30, lambda: dates_are(ahead=True)), "the node has not seen the shift")
    clock.shift(0)

    expect(within(20, lambda: dates_are(ahead=False)), "its answers are dated in the future")


def test_an_overlap_ends_on_time_though_every_clock_was_ahead_as_it_began(lab: Lab) -> None:
    bucket, clock = found_with_clock(lab, [*STORAGE, *VOTERS])
    shift(clock, 600)
    lab.order("access-key", "rotate", "acme", "--overlap", "10s")
    shift(clock, 0)

    expect(within(60, lambda: bucket.send("HEAD").status == 403), "the old key still works")
