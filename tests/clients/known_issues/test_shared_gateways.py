"""No tenant or object takes a gateway from the others, whatever keeps its requests from ending."""

from __future__ import annotations

import re
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from threading import Event, Thread

import pytest

import raw
from cluster import MIB

from .lab import STORAGE, Bucket, Lab
from .test_endless_waits import records, rot
from .verdicts import expect, require, within

pytestmark = pytest.mark.time_limit(240)

CONNECTIONS = 400
LIMITS = f"""[s3.limits]
connections = {CONNECTIONS}
requests = 1000
buffer_memory = "64 MiB"
client_timeout = "60s"
"""
CROWD_PER_S = 50


@dataclass(frozen=True)
class Crowd:
    """Clients of one tenant, which send one request each, and do not wait for each other."""

    method: str = "GET"
    key: str = "key"
    object_bytes: int = 20_000
    announced_bytes: int = 0
    sent_bytes: int = 0
    rate: str | None = None
    is_lost: bool = False


CROWDS = {
    "paced_downloads": Crowd(rate="20kB"),
    "paced_listings": Crowd(key="?versions", rate="100"),
    "paced_uploads": Crowd("PUT", announced_bytes=40_000, sent_bytes=40_000, rate="20kB"),
    "stalled_uploads": Crowd("PUT", announced_bytes=40_000, sent_bytes=9),
    "unread_downloads": Crowd(object_bytes=12 * MIB),
    "small_lost_object": Crowd(is_lost=True),
    "large_lost_object": Crowd(object_bytes=MIB // 2, is_lost=True),
}


@contextmanager
def gathering(crowd: Crowd, bucket: Bucket) -> Iterator[Callable[[], int]]:
    """Gives the number that have come so far."""
    target, ended, come = f"/data/{crowd.key}", Event(), [0]
    length = {"Content-Length": str(crowd.announced_bytes)}
    headers = raw.sign(bucket.tenant, crowd.method, target, length)

    def gather() -> None:
        with ExitStack() as stack:
            while come[0] < 2 * CONNECTIONS and not ended.wait(1 / CROWD_PER_S):
                link = stack.enter_context(closing(raw.connect(bucket.tenant)))
                link.timeout = 1
                with suppress(OSError):
                    link.request(crowd.method, target, bytes(crowd.sent_bytes), headers)
                come[0] += 1
            ended.wait()

    thread = Thread(target=gather)
    thread.start()
    try:
        yield lambda: come[0]
    finally:
        ended.set()
        thread.join()


def outcome_of_a_read(bucket: Bucket) -> str:
    """On a new connection."""
    with closing(raw.connect(bucket.tenant)) as link:
        link.timeout = 15
        try:
            link.request("GET", "/data/sound", None, raw.sign(bucket.tenant, "GET", "/data/sound"))
            answer = link.getresponse()
            return raw.Answer(answer.status, answer.read()).code or "served"
        except OSError as error:
            return repr(error)


@pytest.mark.parametrize("name", CROWDS)
def test_a_crowd_leaves_the_gateway_to_others(lab: Lab, name: str) -> None:
    crowd = CROWDS[name]
    lab.plan()
    config = lab.config("storage-1")
    config.write_text(re.sub(r"\[s3\.limits\][^[]*", "", config.read_text()) + LIMITS)
    lab.up()
    busy = lab.bucket("busy").through("storage-1")
    busy.must("PUT", "key", bytes(crowd.object_bytes))
    if crowd.rate:
        lab.order("tenant", "quota", "busy", "--bytes-per-s", crowd.rate)
    if crowd.is_lost:
        require(within(30, lambda: all(records(lab, it) for it in STORAGE)), "a copy is missing")
        lab.dev("down")
        for node in STORAGE:
            rot(lab, node)
        lab.dev("up")
    others = [lab.bucket("quiet").through("storage-1"), *[busy] * crowd.is_lost]
    for bucket in others:
        require(within(30, partial(bucket.must, "PUT", "sound", bytes(9))), "no write")

    with gathering(crowd, busy) as come:
        while come() < 2 * CONNECTIONS:
            for bucket in others:
                outcome = outcome_of_a_read(bucket)
                expect(outcome == "served", f"{bucket.tenant.name} got {outcome} after {come()}")
            time.sleep(0.2)
