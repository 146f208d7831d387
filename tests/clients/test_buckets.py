"""What a client is told about buckets is true and complete."""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import TYPE_CHECKING

import pytest

import raw
from cluster import Tenant

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

NEVER_SET = {
    "policy": "NoSuchBucketPolicy",
    "policyStatus": "NoSuchBucketPolicy",
    "lifecycle": "NoSuchLifecycleConfiguration",
    "cors": "NoSuchCORSConfiguration",
    "replication": "ReplicationConfigurationNotFoundError",
    "website": "NoSuchWebsiteConfiguration",
    "ownershipControls": "OwnershipControlsNotFoundError",
    "publicAccessBlock": "NoSuchPublicAccessBlockConfiguration",
    "metadataTable": "MetadataConfigurationNotFound",
    "analytics&id=a": "NoSuchConfiguration",
    "intelligent-tiering&id=a": "NoSuchConfiguration",
    "inventory&id=a": "NoSuchConfiguration",
    "metrics&id=a": "NoSuchConfiguration",
}
EMPTY = {
    "accelerate": b"<AccelerateConfiguration",
    "logging": b"<BucketLoggingStatus",
    "notification": b"<NotificationConfiguration",
    "requestPayment": b"<Payer>BucketOwner</Payer>",
    "analytics": b"<IsTruncated>false",
    "intelligent-tiering": b"<IsTruncated>false",
    "inventory": b"<IsTruncated>false",
    "metrics": b"<IsTruncated>false",
}


def test_a_setting_that_keyfall_lacks_reads_as_not_set(tenant: Tenant, s3: S3Client) -> None:
    for setting, code in NEVER_SET.items():
        answer = raw.send_signed(tenant, "GET", f"/data?{setting}")
        assert (answer.status, answer.code) == (404, code), setting
    for setting, text in EMPTY.items():
        answer = raw.send_signed(tenant, "GET", f"/data?{setting}")
        assert answer.status == 200, setting
        assert text in answer.body, setting
    for setting in [*NEVER_SET, *EMPTY]:
        assert raw.send_signed(tenant, "GET", f"/missing?{setting}").code == "NoSuchBucket", setting
    assert "LoggingEnabled" not in s3.get_bucket_logging(Bucket="data")


@pytest.mark.parametrize("cluster", ["http"], indirect=True)
def test_a_listing_without_paging_names_every_bucket(tenant: Tenant) -> None:
    names = [f"bucket-{number:05}" for number in range(10_050)]

    def create(some: list[str]) -> None:
        with closing(raw.connect(tenant)) as connection:
            for name in some:
                connection.request("PUT", f"/{name}", b"", raw.sign(tenant, "PUT", f"/{name}"))
                response = connection.getresponse()
                assert (response.status, response.read()) == (200, b"")

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(create, [names[first::32] for first in range(32)]))
    s3 = tenant.client()
    whole = s3.list_buckets()
    assert [bucket["Name"] for bucket in whole["Buckets"]] == names
    assert "ContinuationToken" not in whole
    assert len(s3.list_buckets(Prefix="bucket-")["Buckets"]) == len(names)
    first = s3.list_buckets(MaxBuckets=10_000)
    rest = s3.list_buckets(ContinuationToken=first["ContinuationToken"])
    assert [bucket["Name"] for bucket in first["Buckets"] + rest["Buckets"]] == names
