"""Quotas, rates and lifecycle rules that act too early, too late or never."""

from __future__ import annotations

import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress

import pytest

import raw
from cluster import MIB

from .faults import failing, mount_disk, take_space
from .lab import STORAGE, Bucket, Lab, in_parallel
from .scenes import Links, acme
from .test_quotas import is_refused
from .verdicts import expect, require, within


def versioned_bucket_with_short_days(lab: Lab, disk_mib: int = 0) -> Bucket:
    lab.plan()
    for name in STORAGE:
        config = lab.config(name)
        config.write_text(config.read_text().replace("[s3]\n", '[s3]\nlifecycle_day = "1s"\n'))
        if disk_mib:
            mount_disk(lab, name, disk_mib)
    lab.up()
    return lab.bucket("acme", locked=True)


def document_of(*rules: str) -> bytes:
    text = "".join(f"<Rule><Status>Enabled</Status>{rule}</Rule>" for rule in rules)
    return f"<LifecycleConfiguration>{text}</LifecycleConfiguration>".encode()


def set_rules(bucket: Bucket, *rules: str) -> None:
    bucket.must("PUT", "?lifecycle", document_of(*rules))


def noncurrent(days: int, condition: str = "") -> str:
    period = f"<NoncurrentDays>{days}</NoncurrentDays>"
    action = f"<NoncurrentVersionExpiration>{period}</NoncurrentVersionExpiration>"
    return f"<Filter>{condition}</Filter>{action}"


def test_a_tenant_that_stays_below_its_quota_is_not_refused(lab: Lab) -> None:
    """It shows only if a count falls on the end of an upload."""
    bucket = acme(lab)
    lab.order("tenant", "quota", "acme", "--bytes", "10MB")

    def cause_counts(times: int) -> None:
        for _ in range(times):
            bucket.send("PUT", "small", bytes(500_000))
            time.sleep(0.05)

    def body() -> Iterator[bytes]:
        for size in (5_000_000, *[100_000] * 10):
            yield bytes(size)
            cause_counts(3)

    def reaches_quota() -> bool:
        headers = raw.sign(bucket.tenant, "PUT", "/data/large", {"Content-Length": "6000000"})
        with closing(raw.connect(bucket.tenant)) as connection, suppress(ConnectionError):
            connection.request("PUT", "/data/large", body(), headers)
            connection.getresponse()
            cause_counts(7)
        bucket.must("DELETE", "large")
        return "quota-reached" in lab.order("audit", "list", "acme")

    expect(not within(60, reaches_quota, every=0), "with at most 7 of its 10 MB, it is refused")


def test_a_tenant_at_its_quota_starts_no_upload(lab: Lab) -> None:
    bucket = acme(lab, 2)
    lab.order("tenant", "quota", "acme", "--bytes", "1000", "--objects", "1")
    require(within(30, lambda: is_refused(bucket)), "the quota was not enforced")

    answer = bucket.send("POST", "key?uploads", headers={"x-amz-meta-note": "x" * 8000})

    expect(answer.code == "QuotaExceeded", "it stores 8 kB more", sign=answer.status == 200)


def test_a_tenant_at_its_quota_tags_no_object(lab: Lab) -> None:
    bucket = acme(lab, 2)
    bucket.must("PUT", "key", b"x")
    lab.order("tenant", "quota", "acme", "--bytes", "1000")
    require(within(30, lambda: is_refused(bucket)), "the quota was not enforced")
    tags = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"

    answer = bucket.send("PUT", "key?tagging", tags)

    expect(answer.code == "QuotaExceeded", "its rows grow", sign=answer.status == 200)
    bucket.must("DELETE", "key?tagging")


@pytest.mark.parametrize("kind", ["uploads", "parts", "markers", "empty objects"])
def test_records_with_no_data_count_for_the_quota(lab: Lab, kind: str) -> None:
    bucket, key = acme(lab, locked=True), "k" * 1000
    bucket.must("PUT", "kept", b"x")
    upload = bucket.tenant.client().create_multipart_upload(Bucket="data", Key=key)["UploadId"]
    lab.order("tenant", "quota", "acme", "--bytes", "20kB")
    time.sleep(3)

    for n in range(1, 25):
        method, target = {
            "uploads": ("POST", f"{key}?uploads"),
            "parts": ("PUT", f"{key}?partNumber={n}&uploadId={upload}"),
            "markers": ("DELETE", key),
            "empty objects": ("PUT", key),
        }[kind]
        bucket.send(method, target)

    expect(within(20, lambda: is_refused(bucket)), "24 kB of records fit in a quota of 20")
    assert lab.admin("tenant", "usage", "acme")[0]["record_bytes"] >= 19_999
    answers = [bucket.must("DELETE", name) for name in ("kept", "kept", "missing")]
    assert ["x-amz-delete-marker" in it.headers for it in answers] == [True, False, False]


def test_a_tenant_at_its_quota_makes_no_bucket(lab: Lab) -> None:
    bucket = acme(lab, 2)
    lab.order("tenant", "quota", "acme", "--bytes", "1000", "--objects", "1")
    require(within(30, lambda: is_refused(bucket)), "the quota was not enforced")

    answer = raw.send_signed(bucket.tenant, "PUT", "/more")

    expect(answer.code == "QuotaExceeded", "it has one more", sign=answer.status == 200)
    assert raw.send_signed(bucket.tenant, "PUT", "/data").status == 200
    tags = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
    assert bucket.send("PUT", "?tagging", tags).code == "QuotaExceeded"
    set_rules(bucket, noncurrent(1))


def test_a_bucket_that_took_the_whole_quota_can_be_deleted_and_made_again(lab: Lab) -> None:
    bucket = acme(lab)
    s3 = bucket.tenant.client()
    upload = s3.create_multipart_upload(Bucket="data", Key="key")["UploadId"]
    bucket.must("PUT", f"key?partNumber=1&uploadId={upload}", bytes(9000))
    lab.order("tenant", "quota", "acme", "--bytes", "5000")
    require(within(30, lambda: bucket.send("PUT", "probe").status == 403), "it is not refused")
    bucket.must("DELETE", "probe")

    s3.delete_bucket(Bucket="data")

    began = time.monotonic()
    if raw.send_signed(bucket.tenant, "PUT", "/data").status != 200:
        # On a busy machine the count can take longer than the gateway waits for it.
        expect(time.monotonic() - began >= 10, "it is refused with no wait for a count")
        assert within(60, lambda: raw.send_signed(bucket.tenant, "PUT", "/data").status == 200)


def test_a_buckets_rules_count_for_the_quota(lab: Lab) -> None:
    bucket = acme(lab)
    lab.order("tenant", "quota", "acme", "--bytes", "20kB")
    rules = [noncurrent(1, f"<Prefix>{n:01000}</Prefix>") for n in range(40)]

    set_rules(bucket, *rules[:30])

    expect(within(20, lambda: is_refused(bucket)), "30 kB of rules fit in a quota of 20")
    assert bucket.send("PUT", "?lifecycle", document_of(*rules)).code == "QuotaExceeded"
    set_rules(bucket, *rules[:10])
    expect(within(30, lambda: not is_refused(bucket)), "the rules that are gone still count")


@pytest.mark.parametrize("commit_after", [0.3, 4])
def test_puts_whose_clients_hang_up_count_for_the_quota(lab: Lab, commit_after: float) -> None:
    """On a slow machine the clients can hang up before the commits have begun."""
    hold = failing(lab, "sync", "*/storage-*/catalog/*", "hold")
    lab.plan()
    lab.up(hold.env)
    bucket = lab.bucket("acme")
    bucket.store(1)
    lab.order("tenant", "quota", "acme", "--bytes", "1MB")
    time.sleep(5)

    hold.begin()
    with ExitStack() as clients:
        for target in (f"/data/hasty-{n}" for n in range(8)):
            connection = clients.enter_context(closing(raw.connect(bucket.tenant)))
            connection.request(
                "PUT", target, bytes(400_000), raw.sign(bucket.tenant, "PUT", target)
            )
        time.sleep(1)
    time.sleep(commit_after)
    hold.end()

    is_stopped = within(20, lambda: is_refused(bucket), every=2)
    used = lab.admin("tenant", "usage", "acme")[0]["bytes"]
    expect(is_stopped or used < 1_000_000, f"with {used} bytes under a quota of 1 MB, it writes on")


def test_one_cut_link_does_not_lower_a_tenants_rate(lab: Lab) -> None:
    """It shows if the far node shares out the rate of one of the tenants, whose ids are random."""
    lab.found()
    buckets = [lab.bucket(f"tenant-{n}") for n in range(12)]
    for bucket in buckets:
        bucket.must("PUT", "key")
        lab.order("tenant", "quota", bucket.tenant.name, "--requests-per-s", "8")
    Links(lab).cut("storage-1", "storage-2")
    time.sleep(8)
    began = time.monotonic()

    def is_slowed(nth: int) -> bool:
        turn, tenant = divmod(nth, len(buckets))
        time.sleep(max(0, began + turn / 5 - time.monotonic()))
        if time.monotonic() - began - turn / 5 > 3:
            return False  # It would come in a burst.
        return b"used up" in buckets[tenant].send("GET", "key").body

    slowed = in_parallel(is_slowed, range(100 * len(buckets)), threads=200)

    late = sum(slowed[len(slowed) // 2 :])  # The shares have had ten seconds to follow the load.
    expect(not late, f"at 5 of their 8 requests a second, tenants were refused {late} times")


def test_downloads_take_turns_under_a_tenants_rate(lab: Lab) -> None:
    """Each is due a chunk every four seconds."""
    bucket = acme(lab)
    bucket.must("PUT", "key", bytes(48 * MIB))
    lab.order("tenant", "quota", "acme", "--bytes-per-s", str(8 * MIB))
    headers, end = raw.sign(bucket.tenant, "GET", "/data/key"), time.monotonic() + 30

    def is_starved(_: int) -> bool:
        with closing(raw.connect(bucket.tenant)) as connection:
            connection.timeout = 16
            connection.request("GET", "/data/key", headers=headers)
            try:
                download = connection.getresponse()
                while time.monotonic() < end and download.read(MIB):
                    pass
            except TimeoutError:
                return True
        return False

    starved = sum(in_parallel(is_starved, range(32), threads=32))
    expect(not starved, f"{starved} of 32 downloads got nothing for 16 s")


def test_rules_remove_versions_on_disks_too_full_for_markers(lab: Lab) -> None:
    bucket = versioned_bucket_with_short_days(lab, disk_mib=256)
    bucket.store(40, prefix="cache/")
    old = bucket.must("PUT", "later", b"old").headers["x-amz-version-id"]
    bucket.must("PUT", "later", b"new")
    for turn in range(8):  # The nodes give up their ballast meanwhile.
        for name in STORAGE:
            take_space(lab, name, leave=5 * MIB)
            (lab.data(name) / "foreign").rename(lab.data(name) / f"foreign-{turn}")
        time.sleep(0.7)
    require(within(20, lambda: b"full" in bucket.send("DELETE", "x").body), "markers are taken")

    cache = "<Filter><Prefix>cache/</Prefix></Filter><Expiration><Days>1</Days></Expiration>"
    set_rules(bucket, noncurrent(1), cache)

    is_gone = within(25, lambda: bucket.send("HEAD", f"later?versionId={old}").status == 404)
    expect(is_gone, "under a rule of one day, the version is there after 25")


def test_a_version_expires_though_its_successors_keep_expiring(lab: Lab) -> None:
    """A stall of the machine for eight seconds lets it expire."""
    bucket = versioned_bucket_with_short_days(lab)
    large = "<ObjectSizeGreaterThan>1000</ObjectSizeGreaterThan>"
    set_rules(bucket, noncurrent(8), noncurrent(1, large))
    time.sleep(5)
    small = bucket.must("PUT", "key", b"small").headers["x-amz-version-id"]

    def is_gone_after_a_write() -> bool:
        bucket.must("PUT", "key", bytes(2000))
        return bucket.send("HEAD", f"key?versionId={small}").status == 404

    expect(within(25, is_gone_after_a_write, 1), "under a rule of 8 days, it is there after 25")
