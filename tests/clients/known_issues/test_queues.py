"""Work that waits in a line with no end."""

from __future__ import annotations

import time
from contextlib import ExitStack, closing

import pytest

import raw
from cluster import Tenant

from .lab import STORAGE, Bucket, Lab, in_parallel
from .scenes import acme
from .test_endless_waits import records, rot
from .test_quotas import is_refused
from .verdicts import expect, require, within

pytestmark = pytest.mark.time_limit(300)


def test_a_tenant_that_asks_far_more_than_its_rate_is_told_to_slow_down(lab: Lab) -> None:
    """The downloads need 24 s of the rate, and each keeps a connection until it ends."""
    bucket, count = acme(lab), 400
    bucket.must("PUT", "key", bytes(30_000))
    lab.order("tenant", "quota", "acme", "--bytes-per-s", "500kB")
    lab.dev("stop", "storage-1")  # A node that starts now has the rate from its first view.
    lab.up()

    with ExitStack() as stack:

        def begin_download() -> int:
            link = stack.enter_context(closing(raw.connect(bucket.tenant)))
            link.request("GET", "/data/key", None, raw.sign(bucket.tenant, "GET", "/data/key"))
            return stack.enter_context(link.getresponse()).status

        began = [begin_download() for _ in range(count)].count(200)

    expect(began < count * 3 / 4, f"{began} of {count} downloads began")


def test_a_quota_is_enforced_though_many_tenants_reach_theirs(lab: Lab) -> None:
    """Eight counts run at once, and each rests for half a lease. That makes 54 s for all."""
    lab.found("lease=9s")
    created, url = lab.admin("tenant", "create", *(f"t{n}" for n in range(96))), lab.urls()[0]
    tenants = [Tenant(lab, it["tenant"], it["access_key"], it["secret_key"], url) for it in created]
    buckets = [Bucket(lab, tenant) for tenant in tenants]
    in_parallel(lambda bucket: (bucket.must("PUT"), bucket.must("PUT", "key", bytes(9))), buckets)
    link = lab.connect("key-1")
    began = time.monotonic()

    for tenant in tenants:
        route, once = f"/tenants/{tenant.name}/quota", {"Idempotency-Key": tenant.name}
        require(lab.api(route, {"bytes": 1}, once, link).status == 200, "a quota is refused")

    time.sleep(max(0, began + 15 - time.monotonic()))
    refusals = sum(in_parallel(is_refused, buckets))
    is_enforced = within(60, lambda: any(map(is_refused, buckets)))
    expect(refusals == len(buckets), f"{refusals} tenants are refused", sign=is_enforced)


def test_the_readers_of_a_lost_object_get_their_answers_together(lab: Lab) -> None:
    """A fetch of a missing chunk takes 2 s, so ten that take turns need 20 s."""
    bucket = acme(lab, 1)
    require(within(30, lambda: all(records(lab, name) for name in STORAGE)), "a copy is missing")
    lab.dev("down")
    for name in STORAGE:
        rot(lab, name)
    lab.dev("up")
    require(within(30, lambda: bucket.must("HEAD", "0")), "the cluster does not serve")
    alone = bucket.send("GET", "0")
    require(alone.status == 503, "the object reads")
    expect(b"too few good copies" in alone.body, f"a reader is told {alone.body!r}")
    began = time.monotonic()

    in_parallel(lambda _: bucket.send("GET", "0"), range(10), threads=10)

    took = time.monotonic() - began
    expect(took < 12, f"the last reader waited {took:.0f} s")
