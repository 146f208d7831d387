"""Every operation against every right, inside and outside a key's scope."""

from __future__ import annotations

import json
import os
import re
import time
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

import pytest

import raw
from cluster import Tenant, refused, run
from test_isolation import TOMORROW, Belongings, call, owned

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

__all__ = ["owned"]

ACTIONS = ["read", "list", "write", "delete", "delete-version", "lock", "configure"]
DENIED = ("AccessDenied", "403")
OPERATIONS = Path(__file__).parents[2] / "crates/storage/gateway/src/api/mod.rs"
FOR_ANY_KEY = "HeadBucket GetBucketLocation GetBucketVersioning GetObjectLockConfiguration"
LISTINGS = "ListObjects ListObjectsV2 ListObjectVersions ListMultipartUploads"
# The operations on objects that each right allows alone, as `Belongings` calls them.
ON_OBJECTS = {
    "read": "GetObject HeadObject GetObjectAttributes GetObjectTagging GetObjectAcl "
    "GetObjectRetention GetObjectLegalHold",
    "list": "ListParts",
    "write": "PutObject CreateMultipartUpload UploadPart CompleteMultipartUpload ListParts "
    "AbortMultipartUpload PutObjectTagging DeleteObjectTagging PutObjectAcl",
    "delete-version": "DeleteObject DeleteObjects",
    "lock": "GetObjectRetention GetObjectLegalHold PutObjectRetention PutObjectLegalHold",
}
COPIES = {"CopyObject", "UploadPartCopy"}
ON_ANY_OBJECT = set(" ".join(ON_OBJECTS.values()).split()) | COPIES


def every_call(owned: Belongings) -> dict[str, dict[str, Any]]:
    """It reads the gateway's own list, so that a new operation is tested unasked."""
    rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 9000}}
    origins = {"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}
    bodies: dict[str, dict[str, Any]] = {
        "PutBucketLifecycleConfiguration": {"LifecycleConfiguration": {"Rules": [rule]}},
        "PutBucketCors": {"CORSConfiguration": {"CORSRules": [origins]}},
        "PutPublicAccessBlock": {"PublicAccessBlockConfiguration": {"BlockPublicAcls": True}},
        "PutBucketOwnershipControls": {
            "OwnershipControls": {"Rules": [{"ObjectOwnership": "BucketOwnerEnforced"}]}
        },
    }
    calls: dict[str, dict[str, Any]] = owned.calls()
    calls["ListBuckets"] = {}
    # Other calls lock the real version, and a lock is refused with the same code.
    absent = {"Key": "secret", "VersionId": "null"}
    calls["DeleteObject"] = {"Bucket": "data", **absent}
    calls["DeleteObjects"] = {"Bucket": "data", "Delete": {"Objects": [absent]}}
    names = re.findall(
        r"^    ([A-Z]\w+)\s+[a-z_0-9]+\(\1Input\)", OPERATIONS.read_text(), re.MULTILINE
    )
    assert len(names) > 60
    for name in names:
        needed = owned.s3.meta.service_model.operation_model(name).input_shape
        has_id = needed is not None and "Id" in needed.required_members
        calls.setdefault(name, {"Bucket": "data"} | bodies.get(name, {"Id": "x"} if has_id else {}))
    return calls


def allowed(s3: S3Client, calls: dict[str, dict[str, Any]]) -> set[str]:
    def is_denied(answer: Any) -> bool:
        if isinstance(answer, dict):
            return any(error["Code"] in DENIED for error in answer.get("Errors", []))
        return answer in DENIED

    return {name for name, asked in calls.items() if not is_denied(call(s3, name, asked))}


@pytest.mark.parametrize("action", ACTIONS)
def test_each_right_allows_its_own_operations_and_no_other(
    tenant: Tenant, owned: Belongings, action: str
) -> None:
    calls = every_call(owned)
    expected = set(f"{FOR_ANY_KEY} {ON_OBJECTS.get(action, '')}".split())
    listings = {*LISTINGS.split(), "ListBuckets"}
    settings = calls.keys() - ON_ANY_OBJECT - listings
    expected |= {
        "list": listings,
        "read": {name for name in settings if name.startswith(("Get", "List"))},
        "configure": settings - {"PutBucketLifecycleConfiguration"},
    }.get(action, set())
    assert allowed(tenant.with_new_key("--allow", action).client(), calls) == expected


def test_a_read_only_key_and_an_expired_one_against_every_operation(
    tenant: Tenant, owned: Belongings
) -> None:
    calls, expired = every_call(owned), tenant.with_new_key("--expires", "5s").client()
    reads = {name for name in calls if name.startswith(("Get", "Head", "List"))}
    assert allowed(tenant.with_new_key("--read-only").client(), calls) == reads
    time.sleep(5)
    assert allowed(expired, calls) == set()


@pytest.mark.parametrize("lacking", ACTIONS)
def test_an_operation_needs_every_right_that_its_parameters_use(
    tenant: Tenant, owned: Belongings, lacking: str
) -> None:
    calls, where = every_call(owned), {"Bucket": "data", "Key": "new"}
    hold = {"ObjectLockLegalHoldStatus": "ON"}
    retention = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": TOMORROW}
    cases: list[tuple[str, dict[str, Any], str]] = [
        ("DeleteObject", where, "delete"),
        ("DeleteObjects", {"Bucket": "data", "Delete": {"Objects": [{"Key": "new"}]}}, "delete"),
        ("UploadPartCopy", calls["UploadPartCopy"], "read write"),
        ("CopyObject", calls["CopyObject"], "read write"),
        (name := "PutBucketLifecycleConfiguration", calls[name], "configure delete delete-version"),
    ]
    for lock in (hold, retention):
        cases += [
            ("PutObject", {**where, **lock}, "write lock"),
            ("CreateMultipartUpload", {**where, **lock}, "write lock"),
            ("CopyObject", {**where, **lock, "CopySource": "data/secret"}, "read write lock"),
        ]
    others = ",".join(action for action in ACTIONS if action != lacking)
    s3 = tenant.with_new_key("--allow", others).client()
    for name, asked, needed in cases:
        assert bool(allowed(s3, {name: asked})) == (lacking not in needed.split()), (name, asked)


def test_each_operation_stays_inside_the_scope(tenant: Tenant, owned: Belongings) -> None:
    calls, before = every_call(owned), owned.state()
    on_part = {*FOR_ANY_KEY.split(), "ListBuckets"}

    def allowed_in(scope: str) -> set[str]:
        return allowed(tenant.with_new_key("--scope", "other", "--scope", scope).client(), calls)

    assert allowed_in("dat") == allowed_in("data2") == {"ListBuckets"}
    assert allowed_in("data/secrets") == on_part
    assert owned.state() == before
    assert allowed_in("data/sec") == on_part | ON_ANY_OBJECT
    assert allowed_in("data") == calls.keys()


def test_copies_listings_and_bulk_deletes_reach_nothing_else(tenant: Tenant, s3: S3Client) -> None:
    s3.create_bucket(Bucket="patients")
    for key in ["a+b/own", "a b/own", "private"]:
        s3.put_object(Bucket="data", Key=key, Body=key.encode())
    narrow = tenant.with_new_key("--scope", "data/a+b/", "--allow", "read,list,write,delete")
    backup = narrow.client()
    where: dict[str, Any] = {"Bucket": "data", "Key": "a+b/copy"}
    upload = backup.create_multipart_upload(**where)["UploadId"]
    for source in ["data/private", "data/absent", "patients/a+b/own"]:
        with refused("AccessDenied"):
            backup.copy_object(**where, CopySource=source)
        with refused("AccessDenied"):
            backup.upload_part_copy(**where, UploadId=upload, PartNumber=1, CopySource=source)

    def leave_plus(request: Any, **_: Any) -> None:
        request.headers.replace_header("x-amz-copy-source", "data/a+b/own")

    backup.meta.events.register("before-sign.s3.CopyObject", leave_plus)
    backup.copy_object(**where, CopySource="data/a+b/own")
    assert backup.get_object(**where)["Body"].read() == b"a+b/own"

    assert [bucket["Name"] for bucket in backup.list_buckets()["Buckets"]] == ["data"]
    assert "ContinuationToken" not in backup.list_buckets(MaxBuckets=1)
    listed = backup.list_objects_v2(Bucket="data", Prefix="a+b/", StartAfter="a")["Contents"]
    assert [entry["Key"] for entry in listed] == ["a+b/copy", "a+b/own"]
    for prefix in ["a+b", "a b/", "private"]:
        with refused("AccessDenied"):
            backup.list_objects_v2(Bucket="data", Prefix=prefix)

    with refused("AccessDenied"):
        backup.put_object(**where, ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=TOMORROW)
    version = backup.head_object(**where)["VersionId"]
    doomed: Any = [
        {"Key": "a+b/own"},
        {"Key": "private"},
        {"Key": "a+b/copy", "VersionId": version},
    ]
    outcome = backup.delete_objects(Bucket="data", Delete={"Objects": doomed})
    assert [entry["Key"] for entry in outcome["Deleted"]] == ["a+b/own"]
    assert [entry["Code"] for entry in outcome["Errors"]] == ["AccessDenied"] * 2
    assert s3.get_object(Bucket="data", Key="private")["Body"].read() == b"private"


def test_a_key_shows_its_last_use_and_ends_at_its_date(tenant: Tenant, s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="key")
    unused = tenant.with_new_key("--label", "spare")
    with refused("SignatureDoesNotMatch"):
        replace(unused, secret_key="wrong").client().list_buckets()
    for life_s in (10, 30, 90):
        earliest_end = time.time() + life_s
        brief = tenant.with_new_key("--label", "nightly backup", "--expires", f"{life_s}s")
        url = brief.presign("get_object", Bucket="data", Key="key")
        first = raw.send(brief, "GET", url)
        if first.status == 200 or time.time() < earliest_end:
            break
        # The machine is so slow that the key may rightly have ended before its first use.
        tenant.cluster.admin("access-key", "revoke", tenant.name, brief.access_key, "--yes")
    assert first.status == 200
    time.sleep(life_s)
    assert raw.send(brief, "GET", url).code == "AccessDenied"
    keys = tenant.cluster.admin("access-key", "list", tenant.name)[1:]
    uses = {key["rights"]["terms"]["label"]: key["last_used_at"] is not None for key in keys}
    assert uses == {"spare": False, "nightly backup": True}


def test_a_change_of_default_retention_is_audited(tenant: Tenant, s3: S3Client) -> None:
    rule: Any = {"Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Years": 7}}}
    none: Any = {}
    for more in (rule, none):
        configuration: Any = {"ObjectLockEnabled": "Enabled", **more}
        s3.put_object_lock_configuration(Bucket="data", ObjectLockConfiguration=configuration)
    config = {"KEYFALL_CONFIG": str(tenant.cluster.directory / "admin.toml")}
    # An order returns once the audit has everything before it.
    tenant.with_new_key()
    lines = run(os.environ["KEYFALL"], "audit", "list", tenant.name, "--json", env=config)
    entries = [json.loads(line) for line in lines.splitlines()]
    changes = [entry for entry in entries if entry["action"] == "change-object-lock"]
    assert [entry["actor"] for entry in changes] == [tenant.access_key] * 2
    assert "GOVERNANCE for 7 year(s)" in changes[0]["detail"]
    assert "none" in changes[1]["detail"]
