"""What an operator does about a stolen access key, as boto3 meets it."""

from __future__ import annotations

from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING

import boto3

from cluster import Tenant, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client


def test_a_cap_refuses_a_longer_retention_by_every_route(tenant: Tenant, s3: S3Client) -> None:
    tenant.cluster.admin("tenant", "max-retention", tenant.name, "30d")
    soon, late = (datetime.now(UTC) + timedelta(days=days) for days in (29, 31))
    s3.put_object(
        Bucket="data", Key="a", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=soon
    )
    with refused("AccessDenied"):
        s3.put_object_retention(
            Bucket="data", Key="a", Retention={"Mode": "COMPLIANCE", "RetainUntilDate": late}
        )
    with refused("AccessDenied"):
        s3.create_multipart_upload(
            Bucket="data", Key="b", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=late
        )
    with refused("AccessDenied"):
        s3.copy_object(
            Bucket="data",
            Key="b",
            CopySource="data/a",
            ObjectLockMode="GOVERNANCE",
            ObjectLockRetainUntilDate=late,
        )


def test_a_cap_refuses_the_retention_of_an_upload_from_before_it(
    tenant: Tenant, s3: S3Client
) -> None:
    late = datetime.now(UTC) + timedelta(days=31)
    upload = s3.create_multipart_upload(
        Bucket="data", Key="a", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=late
    )["UploadId"]
    part = s3.upload_part(Bucket="data", Key="a", UploadId=upload, PartNumber=1, Body=b"junk")

    def complete_under(cap: str) -> None:
        tenant.cluster.admin("tenant", "max-retention", tenant.name, cap)
        s3.complete_multipart_upload(
            Bucket="data",
            Key="a",
            UploadId=upload,
            MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]},
        )

    with refused("AccessDenied"):
        complete_under("30d")
    complete_under("31d")


def test_a_successor_finishes_an_upload_of_the_key_that_it_replaces(
    tenant: Tenant, s3: S3Client
) -> None:
    upload = s3.create_multipart_upload(Bucket="data", Key="a")["UploadId"]
    part = s3.upload_part(Bucket="data", Key="a", UploadId=upload, PartNumber=1, Body=b"begun")
    (keys,) = tenant.cluster.admin("access-key", "rotate", tenant.name, "--overlap", "0")
    assert keys["replaces"] == tenant.access_key
    with refused("InvalidAccessKeyId"):
        s3.list_buckets()
    new = replace(tenant, access_key=keys["access_key"], secret_key=keys["secret_key"]).client()
    new.complete_multipart_upload(
        Bucket="data",
        Key="a",
        UploadId=upload,
        MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]},
    )
    assert new.get_object(Bucket="data", Key="a")["Body"].read() == b"begun"


def test_a_client_needs_only_the_ca_for_s3(tenant: Tenant) -> None:
    ca = tenant.cluster.directory / "s3-ca.pem"
    assert ca.exists() == tenant.cluster.tls
    session = boto3.Session(tenant.access_key, tenant.secret_key)
    s3 = session.client("s3", endpoint_url=tenant.url, verify=str(ca))
    assert s3.list_buckets()["Buckets"] == []
