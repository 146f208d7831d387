"""Guards and defaults that do less than their users would think."""

from __future__ import annotations

import itertools
import os
import signal
import time

import pytest

import raw
from cluster import MIB

from .faults import WallClock, mount_disk
from .lab import VOTERS, Lab
from .scenes import acme
from .test_exhaustion import use_up_inodes
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(300)


@open_bug("sealing-keys-are-never-replaced")
def test_names_get_a_new_sealing_key_after_every_key_has_leaked(lab: Lab) -> None:
    def sealing_keys() -> set[str]:
        segments = lab.data("storage-1").glob("segments/*.seg")
        return {segment.stem.rpartition("-h")[2] for segment in segments}

    acme(lab, 3)
    require(within(30, sealing_keys), "the node has no segment")
    leaked = sealing_keys()

    lab.order("reprotect", "--all", "--yes")

    expect(not leaked & sealing_keys(), "names are still sealed under the leaked key")


def test_many_keys_are_revoked_on_volumes_without_inodes(lab: Lab) -> None:
    tenants = [f"t{n}" for n in range(64)]
    lab.plan()
    for name in VOTERS:
        mount_disk(lab, name, 400)
    lab.up()
    lab.order("tenant", "create", *tenants)
    lab.settle()
    # The reserve follows a new tenant within about a second.
    within(20, lambda: all((lab.data(name) / "ballast-95").exists() for name in VOTERS))
    use_up_inodes(lab, *VOTERS)

    for nth, tenant in enumerate(tenants):
        done = lab.attempt("key", "revoke", tenant, "--yes")

        expect(done.returncode == 0, f"after {nth}: {done.stderr}", sign="No space" in done.stderr)


def test_an_overlap_that_began_under_fast_clocks_ends_during_an_outage(lab: Lab) -> None:
    clock, overlap_s = WallClock(lab), 45
    clock.shift(600)
    lab.plan()
    lab.up(clock.env)
    bucket, voters = lab.bucket("acme"), [lab.process(name)["pid"] for name in VOTERS]
    lab.order("access-key", "rotate", "acme", "--overlap", f"{overlap_s}s")

    for voter in voters:
        os.kill(voter, signal.SIGKILL)
    clock.shift(0)
    time.sleep(overlap_s + 5)
    lab.up(clock.env)

    require(within(30, lambda: bucket.send("HEAD").status < 500), "the cluster does not serve")
    expect(bucket.send("HEAD").status == 403, "the old key still works")


@open_bug("default-code-needs-two-zones")
def test_the_smaller_of_two_sites_has_enough_of_a_large_object(lab: Lab) -> None:
    """The larger site has two of the three zones, as the manual advises."""
    lab.found(zones="aaabbbccc")
    bucket, size = lab.bucket("acme"), 4 * MIB

    bucket.must("PUT", "large", os.urandom(size))

    def held() -> int:
        files = lab.directory.glob("nodes/storage-[789]/data/segments/*.seg")
        return sum(len(file.read_bytes().rstrip(b"\0")) for file in files)

    has_enough = within(10, lambda: held() >= size)
    expect(has_enough, f"that site has {held()} of {size} bytes", sign=held())


def test_a_quota_of_objects_limits_buckets(lab: Lab) -> None:
    tenant, numbers = acme(lab).tenant, itertools.count()
    lab.order("tenant", "quota", "acme", "--objects", "3")

    def is_refused() -> bool:
        return raw.send_signed(tenant, "PUT", f"/bucket-{next(numbers)}").code == "QuotaExceeded"

    expect(within(15, is_refused), "a tenant with a quota of 3 objects makes bucket after bucket")
    expect(raw.send_signed(tenant, "PUT", "/data").status == 200, "an existing bucket is refused")
    expect(raw.send_signed(tenant, "PUT", "/data/key").status == 200, "buckets count as objects")
