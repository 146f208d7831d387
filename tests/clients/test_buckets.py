"""What a client is told about buckets is true and complete."""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import TYPE_CHECKING, Any

import pytest

import raw
from cluster import Tenant, refused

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


def test_a_bucket_is_made_with_its_tags(s3: S3Client) -> None:
    def create(*keys: str) -> None:
        tags: Any = [{"Key": key, "Value": "<é>"} for key in keys]
        s3.create_bucket(Bucket="tagged", CreateBucketConfiguration={"Tags": tags})

    with refused("InvalidTag"):
        create("a", "a")
    with refused("404"):
        s3.head_bucket(Bucket="tagged")
    create("a", "b")
    create("b", "a")
    with refused("BucketAlreadyOwnedByYou"):
        create("c")
    stored = s3.get_bucket_tagging(Bucket="tagged")["TagSet"]
    assert stored == [{"Key": key, "Value": "<é>"} for key in "ab"]


def test_settings_of_privacy_read_back_and_open_nothing(tenant: Tenant, s3: S3Client) -> None:
    flags = ["BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"]
    for chosen in flags:
        block: Any = {flag: flag == chosen for flag in flags}
        s3.put_public_access_block(Bucket="data", PublicAccessBlockConfiguration=block)
        assert s3.get_public_access_block(Bucket="data")["PublicAccessBlockConfiguration"] == block
    with refused("NotImplemented"):
        s3.put_bucket_acl(Bucket="data", ACL="public-read")
    with refused("AccessDenied"):
        tenant.with_new_key("--read-only").client().delete_public_access_block(Bucket="data")
    s3.delete_public_access_block(Bucket="data")
    with refused("NoSuchPublicAccessBlockConfiguration"):
        s3.get_public_access_block(Bucket="data")

    enforced: Any = {"Rules": [{"ObjectOwnership": "BucketOwnerEnforced"}]}
    s3.put_bucket_ownership_controls(Bucket="data", OwnershipControls=enforced)
    with refused("NotImplemented"):
        s3.put_bucket_ownership_controls(
            Bucket="data", OwnershipControls={"Rules": [{"ObjectOwnership": "ObjectWriter"}]}
        )
    assert s3.get_bucket_ownership_controls(Bucket="data")["OwnershipControls"] == enforced
    s3.delete_bucket_ownership_controls(Bucket="data")
    with refused("OwnershipControlsNotFoundError"):
        s3.get_bucket_ownership_controls(Bucket="data")
    s3.create_bucket(Bucket="owned", ObjectOwnership="BucketOwnerEnforced")
    assert s3.get_bucket_ownership_controls(Bucket="owned")["OwnershipControls"] == enforced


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
