"""A tenant reaches nothing of another's, and an access key does only what its rights allow."""

from __future__ import annotations

from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any

import pytest
from botocore import xform_name
from botocore.exceptions import ClientError

import raw
from cluster import Tenant, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

SECRET = b"only for its owner"
TOMORROW = datetime.now(UTC) + timedelta(days=1)
TAGS = {"TagSet": [{"Key": "by", "Value": "someone else"}]}


@dataclass(frozen=True)
class Belongings:
    s3: S3Client
    version: str
    upload: str
    part_etag: str

    def calls(self) -> dict[str, dict[str, Any]]:
        """Every operation that Keyfall has on a bucket, aimed at these belongings."""
        bucket = {"Bucket": "data"}
        key = bucket | {"Key": "secret"}
        version = key | {"VersionId": self.version}
        upload = key | {"UploadId": self.upload}
        lock = {"ObjectLockEnabled": "Enabled"}
        parts = {"Parts": [{"PartNumber": 1, "ETag": self.part_etag}]}
        doomed = {"Objects": [{"Key": "secret", "VersionId": self.version}]}
        encryption = {"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}]}
        retention = {"Mode": "COMPLIANCE", "RetainUntilDate": TOMORROW}
        calls: dict[str, dict[str, Any]] = {
            "GetObjectAttributes": {**version, "ObjectAttributes": ["ETag"]},
            "CopyObject": {**key, "CopySource": version},
            "UploadPart": {**upload, "PartNumber": 1, "Body": b"x"},
            "UploadPartCopy": {**upload, "PartNumber": 1, "CopySource": version},
            "CompleteMultipartUpload": {**upload, "MultipartUpload": parts},
            "PutObjectTagging": {**version, "Tagging": TAGS},
            "PutObjectLegalHold": {**version, "LegalHold": {"Status": "ON"}},
            "PutObjectRetention": {**version, "Retention": retention},
            "PutObjectAcl": {**version, "ACL": "private"},
            "PutBucketAcl": {**bucket, "ACL": "private"},
            "PutBucketTagging": {**bucket, "Tagging": TAGS},
            "PutBucketVersioning": {**bucket, "VersioningConfiguration": {"Status": "Enabled"}},
            "PutBucketEncryption": {**bucket, "ServerSideEncryptionConfiguration": encryption},
            "PutObjectLockConfiguration": {**bucket, "ObjectLockConfiguration": lock},
            "DeleteObjects": {**bucket, "Delete": doomed},
        }
        for target, names in [
            (version, "GetObject HeadObject GetObjectAcl GetObjectTagging GetObjectLegalHold"),
            (version, "GetObjectRetention DeleteObjectTagging DeleteObject"),
            (upload, "ListParts AbortMultipartUpload"),
            (bucket, "HeadBucket GetBucketAcl GetBucketEncryption GetBucketLocation"),
            (bucket, "GetBucketTagging GetBucketVersioning GetObjectLockConfiguration"),
            (bucket, "ListObjects ListObjectsV2 ListObjectVersions ListMultipartUploads"),
            (key, "PutObject CreateMultipartUpload"),
            (bucket, "DeleteBucketEncryption DeleteBucketTagging DeleteBucket"),
        ]:
            calls |= dict.fromkeys(names.split(), target)
        return calls

    def state(self) -> list[Any]:
        """What all the reading operations show."""
        reads = {name: asked for name, asked in self.calls().items() if is_read(name)}
        return [call(self.s3, name, asked) for name, asked in reads.items()]


def is_read(operation: str) -> bool:
    return operation.startswith(("Get", "Head", "List"))


def call(s3: S3Client, operation: str, parameters: dict[str, Any]) -> Any:
    """The answer, or the error's code."""
    try:
        answer = getattr(s3, xform_name(operation))(**parameters)
    except ClientError as error:
        return error.response["Error"]["Code"]
    del answer["ResponseMetadata"]
    return answer | ({"Body": answer["Body"].read()} if "Body" in answer else {})


@pytest.fixture
def owned(s3: S3Client) -> Belongings:
    where: dict[str, Any] = {"Bucket": "data", "Key": "secret"}
    version = s3.put_object(**where, Body=SECRET, Tagging="by=owner")["VersionId"]
    s3.put_bucket_tagging(Bucket="data", Tagging={"TagSet": [{"Key": "by", "Value": "owner"}]})
    upload = s3.create_multipart_upload(**where)["UploadId"]
    part = s3.upload_part(**where, UploadId=upload, PartNumber=1, Body=SECRET)
    return Belongings(s3, version, upload, part["ETag"])


def test_another_tenants_bucket_does_not_exist(tenant: Tenant, owned: Belongings) -> None:
    before, other = owned.state(), tenant.cluster.new_tenant().client()
    for operation, parameters in owned.calls().items():
        assert call(other, operation, parameters) in ("NoSuchBucket", "404"), operation
    assert other.list_buckets()["Buckets"] == []
    assert owned.state() == before


def test_a_bucket_of_the_same_name_shares_nothing(tenant: Tenant, owned: Belongings) -> None:
    before, other = owned.state(), tenant.cluster.new_tenant().client()
    other.create_bucket(Bucket="data", ObjectLockEnabledForBucket=True)
    for operation, parameters in owned.calls().items():
        answer = call(other, operation, parameters)
        names_a_thing = parameters.keys() & {"VersionId", "UploadId", "CopySource"}
        if names_a_thing and operation != "DeleteObject":
            assert answer in ("NoSuchVersion", "NoSuchUpload", "404"), operation
        elif is_read(operation):
            assert "secret" not in str(answer), operation
    assert owned.state() == before


def test_a_copy_reaches_no_other_tenant(tenant: Tenant, owned: Belongings) -> None:
    other = tenant.cluster.new_tenant().client()
    other.create_bucket(Bucket="mine")
    where: dict[str, Any] = {"Bucket": "mine", "Key": "copy"}
    upload = other.create_multipart_upload(**where)["UploadId"]
    owner = owned.s3.list_buckets()["Owner"]["ID"]
    for source in ["data/secret", "mine/../data/secret", f"{owner}:data/secret", "data\0/secret"]:
        with refused("NoSuchBucket", "NoSuchKey", "InvalidArgument"):
            other.copy_object(**where, CopySource=source)
        with refused("NoSuchBucket", "NoSuchKey", "InvalidArgument"):
            other.upload_part_copy(**where, UploadId=upload, PartNumber=1, CopySource=source)


def test_a_presigned_url_allows_only_what_was_signed(tenant: Tenant, owned: Belongings) -> None:
    other = tenant.cluster.new_tenant()
    get = tenant.presign("get_object", Bucket="data", Key="secret")
    assert raw.send(tenant, "GET", get).body == SECRET
    theirs = other.presign("get_object", Bucket="data", Key="secret")
    assert raw.send(other, "GET", theirs).code == "NoSuchBucket"
    for method, url in [
        ("GET", theirs.replace(other.access_key, tenant.access_key)),
        ("GET", get.replace("/secret", "/another")),
        ("GET", get + "&tagging"),
        ("DELETE", get),
    ]:
        assert raw.send(tenant, method, url).code == "SignatureDoesNotMatch"

    put = tenant.presign("put_object", Bucket="data", Key="inbox")
    for added in [{"x-amz-copy-source": "data/secret"}, {"x-amz-object-lock-legal-hold": "ON"}]:
        assert raw.send(tenant, "PUT", put, added).code == "AccessDenied"
    assert raw.send(tenant, "PUT", put, body=b"hello").status == 200
    assert owned.s3.get_object(Bucket="data", Key="inbox")["Body"].read() == b"hello"


def test_a_read_only_key_reads_everything_and_changes_nothing(
    tenant: Tenant, owned: Belongings
) -> None:
    before, reader = owned.state(), tenant.with_new_key("--read-only").client()
    for operation, parameters in (owned.calls() | {"CreateBucket": {"Bucket": "new"}}).items():
        if not is_read(operation):
            assert call(reader, operation, parameters) == "AccessDenied", operation
    assert replace(owned, s3=reader).state() == before


def test_releasing_locks_is_a_right_of_its_own(tenant: Tenant, s3: S3Client) -> None:
    writer = tenant.with_new_key().client()
    releaser = tenant.with_new_key("--release-locks").client()
    where: dict[str, Any] = {"Bucket": "data", "Key": "kept"}
    where["VersionId"] = writer.put_object(
        **where,
        ObjectLockLegalHoldStatus="ON",
        ObjectLockMode="GOVERNANCE",
        ObjectLockRetainUntilDate=TOMORROW,
    )["VersionId"]
    with refused("AccessDenied"):
        writer.put_object_legal_hold(**where, LegalHold={"Status": "OFF"})
    releaser.put_object_legal_hold(**where, LegalHold={"Status": "OFF"})
    with refused("AccessDenied"):
        writer.delete_object(**where, BypassGovernanceRetention=True)
    with refused("AccessDenied"):
        writer.put_object_retention(**where, Retention={}, BypassGovernanceRetention=True)
    releaser.delete_object(**where, BypassGovernanceRetention=True)
    assert "Versions" not in s3.list_object_versions(Bucket="data")


def test_a_revoked_key_and_its_urls_fail_on_every_node(tenant: Tenant, owned: Belongings) -> None:
    second = tenant.with_new_key()
    link = second.presign("get_object", Bucket="data", Key="secret")
    clients = [second.client(url) for url in tenant.cluster.urls()]
    for client in clients:
        client.head_bucket(Bucket="data")
    tenant.cluster.admin("access-key", "revoke", tenant.name, second.access_key, "--yes")
    for client in clients:
        with refused("InvalidAccessKeyId"):
            client.list_buckets()
    assert raw.send(tenant, "GET", link).code == "InvalidAccessKeyId"
    assert owned.s3.get_object(Bucket="data", Key="secret")["Body"].read() == SECRET
