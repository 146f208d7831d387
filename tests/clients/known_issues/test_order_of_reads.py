"""Whatever the clocks do, a read that truly followed a leak is never marked as unread."""

from __future__ import annotations

import random
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime

import pytest

from .lab import STORAGE, VOTERS, Bucket, Lab, in_parallel
from .scenes import insist, lines
from .test_log_clocks import found_with_clock, now
from .test_procedures import back_up, restore
from .verdicts import expect, require, within

# Small steps are the hardest to see, so every other story has no large one.
OFFSETS_S = ((-200, -28, -20, -12, 0, 12, 20, 28, 200), (-14, 0, 14))
KEYS = ("after-leak", "after-order", "after-all", "never")
# Only the last two lose records.
FAULTS = ("step", "outage", "crash", "restore")


@dataclass(frozen=True)
class Read:
    request_id: str
    true_time: datetime
    nodes_time: datetime
    steps_before: int


class Story:
    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.random, self.steps = lab, random.Random(seed), [0]
        self.offsets = OFFSETS_S[seed % 2]
        _, self.clock = found_with_clock(lab, [*STORAGE, *VOTERS])
        self.reads = dict[str, list[Read]]()
        self.told = list[str]()

    def step(self) -> None:
        offset = self.random.choice([it for it in self.offsets if it != self.steps[-1]])
        self.steps.append(offset)
        self.told.append(f"clocks at {offset:+}")
        self.clock.shift(offset)
        # A node sees it within a second, and all agree on it a few renewals later.
        time.sleep(self.random.choice((1.1, 4, 4)))

    def disturb(self, faults: tuple[str, ...]) -> None:
        """The clocks step while the fault lasts."""
        fault = self.random.choice(faults)
        self.told.append(fault)
        if fault == "outage":
            in_parallel(self.lab.kill, VOTERS)
        elif fault == "crash":
            self.lab.kill(STORAGE[0])
        elif fault == "restore":
            restore(self.lab, *[back_up(self.lab, f"backup-{len(self.told)}")] * len(VOTERS))
        self.step()
        if fault != "step":
            self.lab.up(self.clock.env)

    def read(self, bucket: Bucket, key: str) -> None:
        def is_read() -> bool:
            answer = bucket.must("GET", key)
            date = parsedate_to_datetime(answer.headers["date"])
            request_id = answer.headers["x-amz-request-id"]
            read = Read(request_id, datetime.now(UTC), date, len(self.steps))
            self.reads.setdefault(bucket.tenant.name, []).append(read)
            return True

        self.told.append(f"read {key}")
        require(within(60, is_read), "the object cannot be read")

    def leak(self, tenant: str, faults: tuple[str, ...]) -> list[str]:
        """Returns the keys that were read after the leak."""
        bucket, is_dated = self.lab.bucket(tenant), self.random.random() < 0.5
        for key in KEYS:
            bucket.must("PUT", key, b"scan")
        self.step()
        option = ("--leaked-at", now()) if is_dated else ()
        self.told.append(f"{tenant} leaks {option}")
        self.read(bucket, "after-leak")
        self.disturb(faults)
        insist(self.lab, "reprotect", tenant, "--yes", "--no-wait", "--again", *option)
        self.step()
        self.read(bucket, "after-order")
        self.disturb(faults)
        self.read(bucket, "after-all")
        return list(KEYS[0 if is_dated else 1 : 3])

    def check(self, tenant: str, exposed: list[str], *, is_log_whole: bool) -> None:
        insist(self.lab, "exposure", tenant)
        marks = {row["key"]: row["read"] for row in lines(self.lab, "exposure", tenant)}
        said = f"{tenant} has {marks} after {self.told}"
        expect(all(marks[key] is not False for key in exposed), said)
        expect(marks["never"] is False if is_log_whole else not marks["never"], said)
        log = lines(self.lab, "access-log", tenant, "--since", "2000-01-01")
        gaps = [
            [datetime.fromisoformat(line["gap"][end]) for end in ("from", "to")]
            for line in log
            if "gap" in line and not line["gap"].get("only_refusals")
        ]
        for read in self.reads[tenant]:
            # A gap is dated by the clocks at its ends, and they step during each crash.
            next_step = self.steps[read.steps_before :][:1]
            times = [read.nodes_time, *(read.true_time + timedelta(seconds=s) for s in next_step)]
            # The header has whole seconds.
            in_gap = any(a - timedelta(seconds=1) <= it <= b for a, b in gaps for it in times)
            expect(read.request_id in str(log) or in_gap, f"{read} is in none of {gaps}: {said}")


@pytest.mark.time_limit(500)
@pytest.mark.parametrize("seed", range(4))
def test_no_step_of_the_clocks_hides_a_read_beside_outages_crashes_and_restores(
    lab: Lab, seed: int
) -> None:
    story, exposed = Story(lab, seed), dict[str, list[str]]()
    for tenant in ("first", "second", "third"):
        exposed[tenant] = story.leak(tenant, FAULTS[:2])
        story.check(tenant, exposed[tenant], is_log_whole=True)
    for tenant in ("fourth", "fifth"):
        exposed[tenant] = story.leak(tenant, FAULTS[1:])
        story.check(tenant, exposed[tenant], is_log_whole=False)
    for tenant, keys in exposed.items():
        story.check(tenant, keys, is_log_whole=False)
