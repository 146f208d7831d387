"""Clients cannot tell that their data was re-protected."""

from __future__ import annotations

import hashlib
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any

from botocore.config import Config

from cluster import MIB, Tenant, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

SIZES = [0, 1, 4096, 133_000, MIB, MIB + 1, 3 * MIB + 17]

Digests = dict[tuple[str, str], bytes]


def put(s3: S3Client, key: str, size: int, *, held: bool) -> Digests:
    body = os.urandom(size)
    hold: dict[str, Any] = {"ObjectLockLegalHoldStatus": "ON"} if held else {}
    version = s3.put_object(Bucket="data", Key=key, Body=body, **hold)["VersionId"]
    return {(key, version): hashlib.md5(body).digest()}


def check(s3: S3Client, written: Digests) -> None:
    for (key, version), md5 in written.items():
        answer = s3.get_object(Bucket="data", Key=key, VersionId=version)
        assert hashlib.md5(answer["Body"].read()).digest() == md5
        assert answer["ETag"] == f'"{md5.hex()}"'


def history(s3: S3Client, prefix: str) -> list[Any]:
    pages = list(s3.get_paginator("list_object_versions").paginate(Bucket="data", Prefix=prefix))
    return [(page.get("Versions"), page.get("DeleteMarkers")) for page in pages]


def test_versions_and_holds_are_unchanged_by_a_job_under_traffic_and_a_restart(
    tenant: Tenant, s3: S3Client
) -> None:
    plain: Digests = {}
    held: Digests = {}
    for index, size in enumerate(SIZES * 6):
        is_held = index % 5 == 0
        (held if is_held else plain).update(put(s3, f"old/{index % 8}", size, held=is_held))
    s3.delete_object(Bucket="data", Key="old/0")
    before = history(s3, "old/")
    finished = threading.Event()

    def traffic(node: int, client: S3Client) -> Digests:
        written: Digests = {}
        for size, old in zip(itertools.cycle(SIZES), itertools.cycle((plain | held).items())):
            new = put(client, f"new/{node}", size, held=False)
            check(client, new | dict([old]))
            written |= new
            if finished.is_set():
                break
        return written

    # One client does not retry, so that errors cannot hide.
    clients = [tenant.client(url) for url in tenant.cluster.urls()]
    clients[0] = tenant.client(config=Config(retries={"total_max_attempts": 1}))
    with ThreadPoolExecutor(len(clients)) as pool:
        running = [pool.submit(traffic, node, client) for node, client in enumerate(clients)]
        try:
            tenant.reprotect()
            tenant.reprotect()
        finally:
            finished.set()
        during = [worker.result() for worker in running]
    history_during = history(s3, "new/")

    tenant.cluster.restart()
    s3 = tenant.client()
    assert (history(s3, "old/"), history(s3, "new/")) == (before, history_during)
    for written in [plain, held, *during]:
        check(s3, written)
    for node, written in enumerate(during):
        pages = history(s3, f"new/{node}")
        listed = [version["VersionId"] for versions, _ in pages for version in versions]
        assert listed == [version for _, version in reversed(written)]
    for key, version in held:
        with refused("AccessDenied"):
            s3.delete_object(
                Bucket="data", Key=key, VersionId=version, BypassGovernanceRetention=True
            )


def test_locks_and_identity_are_the_same_before_during_and_after_a_job(
    tenant: Tenant, s3: S3Client
) -> None:
    until = datetime.now(UTC).replace(microsecond=0) + timedelta(days=1)
    locks: dict[str, dict[str, Any]] = {
        mode: {"ObjectLockMode": mode, "ObjectLockRetainUntilDate": until}
        for mode in ["GOVERNANCE", "COMPLIANCE"]
    }
    locks["hold"] = {"ObjectLockLegalHoldStatus": "ON"}
    versions: list[Any] = []
    for key, lock in locks.items():
        stored = s3.put_object(
            Bucket="data", Key=key, Body=os.urandom(70_000), Metadata={"lock": key}, **lock
        )
        versions.append({"Key": key, "VersionId": stored["VersionId"]})
    etags = [s3.head_object(Bucket="data", **version)["ETag"] for version in versions]

    def attack_and_describe() -> list[Any]:
        bulk = s3.delete_objects(Bucket="data", Delete={"Objects": versions})
        assert [error["Code"] for error in bulk["Errors"]] == ["AccessDenied"] * len(versions)
        seen: list[Any] = []
        for version, etag in zip(versions, etags, strict=True):
            with refused("AccessDenied"):
                s3.delete_object(Bucket="data", **version)
            assert s3.delete_object(Bucket="data", Key=version["Key"])["DeleteMarker"]
            got = s3.get_object(Bucket="data", IfMatch=etag, ChecksumMode="ENABLED", **version)
            assert got["ChecksumCRC32"]
            seen.append({**got, "Body": got["Body"].read(), "ResponseMetadata": None})
        return seen

    before = attack_and_describe()
    assert [seen.get("ObjectLockRetainUntilDate") for seen in before] == [until, until, None]
    admin = tenant.cluster.admin
    admin("sweep", "pause", tenant.name)
    admin("key", "revoke", tenant.name, "--yes")
    assert attack_and_describe() == before
    admin("sweep", "resume", tenant.name)
    assert attack_and_describe() == before
    admin("key", "destroy", tenant.name, "--wait", "--yes")
    assert attack_and_describe() == before


def test_an_upload_and_a_download_stay_open_across_a_whole_job(
    tenant: Tenant, s3: S3Client
) -> None:
    bodies = [os.urandom(24 * MIB), os.urandom(100)]
    s3.put_object(Bucket="data", Key="read", Body=bodies[0])
    download = s3.get_object(Bucket="data", Key="read")["Body"]
    start = download.read(1000)
    where: dict[str, Any] = {"Bucket": "data", "Key": "parts"}
    where["UploadId"] = s3.create_multipart_upload(**where)["UploadId"]
    etags = [s3.upload_part(**where, PartNumber=1, Body=bodies[0])["ETag"]]

    tenant.reprotect()

    assert start + download.read() == bodies[0]
    etags.append(s3.upload_part(**where, PartNumber=2, Body=bodies[1])["ETag"])
    s3.complete_multipart_upload(
        **where,
        MultipartUpload={"Parts": [{"PartNumber": n, "ETag": e} for n, e in enumerate(etags, 1)]},
    )
    assert s3.get_object(Bucket="data", Key="parts")["Body"].read() == b"".join(bodies)
    assert s3.get_object(Bucket="data", Key="parts", PartNumber=2)["Body"].read() == bodies[1]
