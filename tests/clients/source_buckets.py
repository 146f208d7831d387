"""Fills a bucket in an import's source, and compares it with Keyfall's."""

from __future__ import annotations

import os
import uuid
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any

from cluster import Tenant
from minio import Minio

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

LISTED = ("Key", "VersionId", "IsLatest", "ETag", "Size")
READ = (
    "VersionId",
    "ETag",
    "LastModified",
    "Metadata",
    "ContentType",
    "CacheControl",
    "ObjectLockMode",
    "ObjectLockRetainUntilDate",
    "ObjectLockLegalHoldStatus",
)
HELD = {"ObjectLockLegalHoldStatus": "ON"}


class Source:
    """A new bucket in the source."""

    def __init__(self, minio: Minio, *, locked: bool) -> None:
        self.s3, self.name = minio.s3, uuid.uuid4().hex
        self.option = f"--bucket={self.name}"
        self.s3.create_bucket(Bucket=self.name, ObjectLockEnabledForBucket=locked)

    def put(self, key: str, **more: Any) -> dict[str, Any]:
        """Returns the arguments that name the version."""
        where: dict[str, Any] = {"Bucket": self.name, "Key": key}
        more.setdefault("Body", os.urandom(1000))
        answer = self.s3.put_object(**where, **more)
        return where | {"VersionId": answer.get("VersionId", "null")}

    def put_parts(
        self, key: str, sizes: list[int], numbers: Sequence[int] = (), /, **more: Any
    ) -> None:
        upload: dict[str, Any] = {"Bucket": self.name, "Key": key}
        upload["UploadId"] = self.s3.create_multipart_upload(**upload, **more)["UploadId"]
        algorithm: Any = {name: more[name] for name in more.keys() & {"ChecksumAlgorithm"}}
        told = ["ETag", *(f"Checksum{it}" for it in algorithm.values())]
        parts: Any = []
        for n, size in zip(numbers or range(1, len(sizes) + 1), sizes, strict=True):
            sent = self.s3.upload_part(**upload, **algorithm, PartNumber=n, Body=os.urandom(size))
            parts.append(
                {"PartNumber": n} | {name: it for name, it in sent.items() if name in told}
            )
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    def delete(self, key: str) -> None:
        self.s3.delete_object(Bucket=self.name, Key=key)

    def assert_same_in(self, tenant: Tenant) -> None:
        assert contents(tenant.client(), self.name) == contents(self.s3, self.name)


def contents(s3: S3Client, bucket: str) -> list[Any]:
    def describe(entry: Any) -> list[Any]:
        facts = [entry["LastModified"].replace(microsecond=0), *map(entry.get, LISTED)]
        if "ETag" not in entry:
            return facts
        where = {"Bucket": bucket, "Key": entry["Key"], "VersionId": entry["VersionId"]}
        got: Any = {"VersionId": "null"} | s3.get_object(**where)
        tags = {tag["Key"]: tag["Value"] for tag in s3.get_object_tagging(**where)["TagSet"]}
        return [*facts, *map(got.get, READ), tags, hash(got["Body"].read())]

    pages: Any = list(s3.get_paginator("list_object_versions").paginate(Bucket=bucket))
    kinds = ("Versions", "DeleteMarkers")
    with ThreadPoolExecutor(8) as pool:
        return list(
            pool.map(
                describe, (it for kind in kinds for page in pages for it in page.get(kind, []))
            )
        )


def after(seconds: int) -> datetime:
    return datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=seconds)


def retained(mode: str, seconds: int) -> dict[str, Any]:
    return {"ObjectLockMode": mode, "ObjectLockRetainUntilDate": after(seconds)}
