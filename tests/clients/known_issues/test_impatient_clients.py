"""What a job's record of latency makes of clients that give up."""

from __future__ import annotations

import json
from contextlib import closing
from typing import Any

from raw import connect, sign

from .faults import failing
from .lab import Bucket, Lab, in_parallel
from .verdicts import expect, require, within

PATIENCE_S = 3


def gives_up_a_write(bucket: Bucket, key: str) -> bool:
    target = f"/data/{key}"
    with closing(connect(bucket.tenant)) as connection:
        connection.timeout = PATIENCE_S
        connection.request("PUT", target, bytes(9000), sign(bucket.tenant, "PUT", target))
        try:
            connection.getresponse()
        except TimeoutError:
            return True
    return False


def timeline(lab: Lab) -> Any:
    return json.loads(lab.api("/tenants/acme/timeline").body)


def test_a_jobs_p99_counts_the_writes_whose_clients_hung_up(lab: Lab) -> None:
    slowness = failing(lab, "sync", "*/segments/*.seg", "hold")
    lab.plan()
    lab.up(slowness.env)
    bucket = lab.bucket("acme")
    bucket.store(1)
    lab.order("sweep", "pause", "acme")
    lab.begin_job("acme")
    require(within(30, lambda: timeline(lab)["latency"]["measured_s"]), "nothing is measured")
    bucket.store(4)

    slowness.begin()
    gave_up = in_parallel(lambda n: gives_up_a_write(bucket, f"slow-{n}"), range(8))
    slowness.end()

    require(any(gave_up), "no write was slow")
    until = timeline(lab)["latency"]["measured_s"] + 12
    require(within(40, lambda: timeline(lab)["latency"]["measured_s"] > until), "it has stopped")
    worst = timeline(lab)["latency"]["worst_write"]
    p99_s = worst["p99_us"] / 1e6 if worst else 0
    expect(p99_s > PATIENCE_S / 2, f"{sum(gave_up)} of 12 waited {PATIENCE_S} s; p99 is {p99_s} s")
