"""The hourly figures to bill by, against what clients really sent."""

from __future__ import annotations

import csv
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, contextmanager
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest

import raw
from cluster import MIB

from .faults import WallClock, failing
from .lab import STORAGE, Bucket, Env, Lab
from .test_keys_and_dates import after_a_reboot
from .test_rights import add_token
from .verdicts import require, within

HOUR = 3600
ALWAYS = ("--since", "2000-01-01T00:00Z")
FORMULA = '=SUM(1,"a")'


def hours(lab: Lab, tenant: str) -> list[Any]:
    (usage,) = lab.admin("tenant", "usage", tenant, *ALWAYS)
    return list(usage["hours"])


def sums(hours: list[Any]) -> Counter[str]:
    """A test may run as the hour turns."""
    total = Counter[str]()
    for hour in hours:
        total.update({name: hour[name] for name in ("bytes_in", "bytes_out", "requests")})
        total.update(hour["requests_by_class"])
    return +total


def work(bucket: Bucket) -> Counter[str]:
    """Returns what that should cost, with the bucket's creation. It leaves 3 MiB."""
    for name in STORAGE:
        through = bucket.through(name)
        through.must("PUT", name, bytes(MIB))
        through.must("PUT", "gone", bytes(1000))
        through.must("GET", name)
        through.must("GET", name, headers={"Range": "bytes=0-9"})
        through.must("HEAD", name)
        through.must("PUT", "gone", headers={"x-amz-copy-source": f"data/{name}"})
        through.must("DELETE", "gone")
        through.must("GET")
        assert through.send("GET", "gone").status == 404
        assert through.send("GET", name, headers={"x-amz-expected-bucket-owner": "0"}).status == 403
        forged = raw.sign(through.tenant, "GET", "/data/other")
        assert raw.send(through.tenant, "GET", f"/data/{name}", forged).status == 403
    classes = Counter(write=10, read=12, list=3, delete=3, refused=3)
    return classes + Counter(requests=31, bytes_in=3 * (MIB + 1000), bytes_out=3 * (MIB + 10))


def test_the_running_hour_has_each_request_and_says_what_a_crash_may_have_lost(lab: Lab) -> None:
    lab.found()
    bucket, _ = lab.bucket("acme"), lab.bucket(FORMULA)
    expected = work(bucket)
    assert sums(hours(lab, "acme")) == expected
    assert sums(hours(lab, FORMULA)) == Counter(requests=1, write=1)

    rows = list(csv.DictReader(lab.order("tenant", "usage", *ALWAYS, "--csv").splitlines()))
    assert {row["tenant"] for row in rows} == {"acme", f"'{FORMULA}"}
    for name, total in expected.items():
        assert sum(int(row[name]) for row in rows if row["tenant"] == "acme") == total
    assert "BYTE-HOURS" in lab.order("tenant", "usage", "acme", "--since", "1h")
    assert sums(lab.admin("tenant", "usage", "acme", "--since=2000-01-01")[0]["hours"]) == expected
    for wrong in (["--csv"], ["--since", "soon"], ["--since", "1h", "--until", "2h"]):
        assert lab.attempt("tenant", "usage", *wrong).returncode == 2

    own = add_token(lab, "own", "--role", "viewer", "--tenant", FORMULA)
    assert b"acme" not in lab.api("/usage?since=2000-01-01T00:00:00Z", headers=own).body
    assert lab.api("/usage?since=2000-01-01T00:00:00Z&tenant=acme", headers=own).status == 403

    lab.restart_with("storage-2", {})
    lab.settle()
    assert all(hour["complete"] for hour in hours(lab, "acme"))
    lab.kill("storage-2")
    lab.start("storage-2")
    lab.settle()
    assert not all(hour["complete"] for hour in hours(lab, "acme"))
    assert sums(hours(lab, "acme")) == expected


def test_a_download_that_is_broken_off_costs_what_was_sent(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    bucket.must("PUT", "large", bytes(40 * MIB))
    with closing(raw.connect(bucket.tenant)) as connection:
        headers = raw.sign(bucket.tenant, "GET", "/data/large")
        connection.request("GET", "/data/large", headers=headers)
        with connection.getresponse() as response:
            response.read(MIB)
    assert MIB <= sums(hours(lab, "acme"))["bytes_out"] < 20 * MIB


@pytest.mark.time_limit(300)
def test_a_closed_hour_outlasts_its_tenant_and_a_holder(lab: Lab) -> None:
    clock = WallClock(lab)
    lab.plan(zones="abcd")
    lab.up(clock.env)
    bucket = lab.bucket("acme")
    expected, worked_at = work(bucket), time.time()
    with after_a_reboot(lab):
        # To a quarter past, two hours on.
        clock.shift(int(2 * HOUR + HOUR / 4 - worked_at % HOUR))
        lab.up(clock.env)
    assert within(120, lambda: all(hour["closed"] for hour in hours(lab, "acme")[:-1]), every=2)
    *closed, running = hours(lab, "acme")
    assert sums(closed) == expected
    assert [(it["byte_hours"], it["complete"]) for it in closed[-2:]] == [(3 * MIB, True)] * 2
    start = datetime.fromtimestamp(worked_at - worked_at % HOUR, UTC)
    assert datetime.fromisoformat(closed[-2]["start"]) == start
    assert 0.24 < running["byte_hours"] / (3 * MIB) < 0.4
    period = ("--since", closed[-2]["start"], "--until", closed[-1]["start"])
    assert lab.admin("tenant", "usage", *period)[0]["hours"] == [closed[-2]]

    def files(name: str, pattern: str) -> int:
        return len(list((lab.data(name) / "access-log").glob(pattern)))

    lab.order("tenant", "delete", "acme", "--yes")
    nodes = [*STORAGE, "storage-4"]
    holder = next(name for name in nodes if files(name, "0-*"))
    nodes.remove(holder)
    lab.order("node", "drain", holder)
    require(within(60, lambda: all(files(it, "0-*") == len(closed) for it in nodes)), "no copies")
    (usage,) = lab.admin("tenant", "usage", *ALWAYS)
    assert usage["hours"][: len(closed)] == closed


@pytest.mark.time_limit(300)
def test_an_hour_that_was_closed_while_the_clocks_were_ahead_is_closed_again(lab: Lab) -> None:
    clock = WallClock(lab)

    def restart(shift: float) -> None:
        lab.dev("down")
        clock.shift(int(shift))
        lab.up(clock.env)

    def close_all_before(hours_on: int) -> None:
        restart(hours_on * HOUR + HOUR / 4 - time.time() % HOUR)
        assert within(120, lambda: all(it["closed"] for it in hours(lab, "acme")[:-1]), every=2)

    lab.plan()
    lab.up(clock.env)
    bucket = lab.bucket("acme")
    close_all_before(5)
    restart(0)
    expected = work(bucket)
    close_all_before(2)
    assert sums(hours(lab, "acme")[:-1]) == expected


def pass_an_hour_twice(lab: Lab, closed_at: int, read_at: int) -> tuple[Counter[str], list[Any]]:
    """Works in an hour that is closed already. Both times are in minutes after that hour's end."""
    clock = WallClock(lab)
    # The hour must not end during the test, and is reopened only from five past. Clients may be
    # some minutes off.
    second = time.time() % HOUR
    behind = 420 if second > HOUR - 420 else -330 if second < 330 else 0
    end = (int(time.time() - behind) // HOUR + 1) * HOUR

    def restart(at: float) -> None:
        with after_a_reboot(lab):
            clock.shift(int(at - time.time()))
            lab.up(clock.env)

    def close(minutes: int) -> None:
        restart(end + minutes * 60)
        assert within(120, lambda: all(it["closed"] for it in hours(lab, "acme")[:-1]), every=2)

    def sheets() -> set[Path]:
        return {it for name in STORAGE for it in (lab.data(name) / "access-log").glob("0-*")}

    clock.shift(-behind)
    lab.plan()
    lab.up(clock.env)
    bucket = lab.bucket("acme")
    close(closed_at)
    first_sheets = sheets()
    restart(time.time() - behind)
    expected = work(bucket)
    assert within(90, lambda: len(first_sheets - sheets()) > 1), "the hour was not reopened"
    close(read_at)
    return expected, hours(lab, "acme")


@pytest.mark.time_limit(400)
def test_an_hour_that_was_closed_punctually_gets_the_traffic_of_its_second_passing(
    lab: Lab,
) -> None:
    expected, (hour, _) = pass_an_hour_twice(lab, closed_at=5, read_at=7)
    assert (sums([hour]), hour["byte_hours"], hour["complete"]) == (expected, 3 * MIB, True)


@pytest.mark.time_limit(400)
def test_clocks_that_go_back_and_return_leave_an_incomplete_hour_and_a_right_count(
    lab: Lab,
) -> None:
    _, (hour, _, running) = pass_an_hour_twice(lab, closed_at=75, read_at=90)
    assert not hour["complete"]
    assert running["byte_hours"] > MIB


def test_a_tenants_deletion_leaves_its_earlier_hours_their_bytes(lab: Lab) -> None:
    clock = WallClock(lab)
    lab.plan()
    lab.up(clock.env)
    lab.bucket("acme").must("PUT", "kept", bytes(MIB))
    with after_a_reboot(lab):
        # An hour closes at five past, so the one before stays open during the test.
        clock.shift(int(2 * HOUR + 30 - time.time() % HOUR))
        lab.up(clock.env)
    assert within(120, lambda: hours(lab, "acme")[-3]["closed"], every=2)
    lab.order("tenant", "delete", "acme", "--yes")
    last = [(it["byte_hours"], it["complete"]) for it in hours(lab, "acme")[-2:]]
    assert last == [(MIB, True), (0, True)]


def shift_to(minute: int) -> int:
    """What takes the clocks to that minute of the present hour."""
    return minute * 60 - int(time.time()) % HOUR


@contextmanager
def at(clock: WallClock, shift: int) -> Iterator[None]:
    """The clients' clocks go with the nodes'."""
    clock.shift(shift)

    def now() -> datetime:
        return datetime.fromtimestamp(time.time() + shift, UTC)

    with patch("botocore.auth.get_current_datetime", now):
        yield


@pytest.mark.parametrize("days", [-3, 3])
def test_an_hour_in_which_the_clocks_jumped_is_not_complete(lab: Lab, days: int) -> None:
    clock, right = WallClock(lab), shift_to(20)
    lab.plan()
    with at(clock, right):
        lab.up(clock.env)
        bucket = lab.bucket("acme")
        assert [it["complete"] for it in hours(lab, "acme")] == [True]
    for shift in (right + days * 24 * HOUR, right):
        with at(clock, shift):
            is_served = within(60, lambda: bucket.send("PUT", "key", bytes(1000)).status == 200)
            require(is_served, "the nodes do not follow the clock")
            # Nodes take each other's clocks for the right ones for some seconds.
            time.sleep(8)
            bucket.must("PUT", "key", bytes(1000))

    assert not hours(lab, "acme")[0]["complete"]


@pytest.mark.time_limit(240)
def test_hours_that_the_clocks_skip_while_the_cluster_is_down_are_not_complete(lab: Lab) -> None:
    clock, right = WallClock(lab), shift_to(20)
    lab.plan()
    for hours_ahead, expected in [(0, [True]), (0, [True]), (2, [False] * 3)]:
        with at(clock, right + hours_ahead * HOUR):
            lab.up(clock.env)
            lab.order("tenant", "create", "acme")
            assert [it["complete"] for it in hours(lab, "acme")] == expected
            lab.dev("down")


@contextmanager
def after_a_stored_hour(lab: Lab, minutes: int, env: Env) -> Iterator[tuple[Bucket, Env]]:
    """The cluster was off from just before that hour's end until so many minutes after it."""
    clock, shift = WallClock(lab), shift_to(55)
    lab.plan()
    with at(clock, shift):
        lab.up(clock.env)
        bucket = lab.bucket("acme")
        bucket.must("PUT", "key", bytes(MIB))
    libraries = " ".join(it["LD_PRELOAD"] for it in (env, clock.env) if it)
    with after_a_reboot(lab), at(clock, shift + (5 + minutes) * 60):
        env = clock.env | env | {"LD_PRELOAD": libraries}
        lab.up(env)
        yield bucket, env


def closed_hour(lab: Lab) -> Any:
    assert within(120, lambda: hours(lab, "acme")[0]["closed"], every=2)
    return hours(lab, "acme")[0]


@pytest.mark.time_limit(300)
def test_a_count_long_after_an_hour_does_not_make_it_complete(lab: Lab) -> None:
    with after_a_stored_hour(lab, 40, {}) as (bucket, _):
        bucket.must("DELETE", "key")
        hour = closed_hour(lab)
    assert hour["byte_hours"] == MIB or not hour["complete"]


@pytest.mark.time_limit(400)
def test_an_hour_is_closed_only_with_figures_that_outlast_a_holder(lab: Lab) -> None:
    fault = failing(lab, "rename", "*/storage-[23]/*access-log/0-*", "error").begin()
    with after_a_stored_hour(lab, 5, fault.env) as (bucket, env):
        first = lab.data("storage-1") / "access-log"
        require(within(120, lambda: any(first.glob("0-*"))), "no holder got a sheet")
        assert not hours(lab, "acme")[0]["closed"]
        lab.dev("stop", "storage-1")
        bucket.through("storage-2").must("DELETE", "key")
        fault.end()

        billed = closed_hour(lab)

        lab.start("storage-1", env)
        lab.settle()
        lab.dev("stop", "storage-2")
        assert hours(lab, "acme")[0] == billed
