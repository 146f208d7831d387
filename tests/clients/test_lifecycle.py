"""Lifecycle rules, on a cluster whose days last a second."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any

import pytest
from botocore.exceptions import ClientError

from cluster import Cluster, Tenant, eventually, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

TAG = {"Key": "class", "Value": "scratch"}
DAILY = {"Expiration": {"Days": 1}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.running(tmp_path_factory.mktemp("lifecycle") / "cluster", tls=False) as running:
        for config in running.directory.glob("nodes/storage-*/keyfall.toml"):
            config.write_text(config.read_text().replace("[s3]", '[s3]\nlifecycle_day = "1s"'))
        running.restart()
        yield running
    shutil.rmtree(running.directory)


def put_rules(s3: S3Client, *rules: dict[str, Any]) -> list[Any]:
    whole: list[Any] = [
        {"ID": f"rule {n}", "Status": "Enabled"}
        | ({} if "Prefix" in it else {"Filter": {"Prefix": ""}})
        | it
        for n, it in enumerate(rules)
    ]
    s3.put_bucket_lifecycle_configuration(Bucket="data", LifecycleConfiguration={"Rules": whole})
    return whole


def versions(s3: S3Client) -> list[Any]:
    pages: Any = s3.get_paginator("list_object_versions").paginate(Bucket="data")
    return [it for page in pages for it in page.get("Versions", []) + page.get("DeleteMarkers", [])]


def test_rules_come_back_as_they_were_put_and_are_audited(tenant: Tenant, s3: S3Client) -> None:
    every = {"Prefix": " a&b ", "Tags": [TAG], "ObjectSizeGreaterThan": 1, "ObjectSizeLessThan": 9}
    rules = put_rules(
        s3,
        {"Filter": {"And": every}} | DAILY,
        {"Filter": {"Tag": TAG}, "Expiration": {"Date": datetime(2100, 1, 1, tzinfo=UTC)}},
        {"Prefix": " ", "Expiration": {"ExpiredObjectDeleteMarker": True}},
        {"NoncurrentVersionExpiration": {"NoncurrentDays": 3, "NewerNoncurrentVersions": 2}},
        {"Status": "Disabled", "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 7}},
    )
    assert s3.get_bucket_lifecycle_configuration(Bucket="data")["Rules"] == rules
    with refused("AccessDenied"):
        tenant.with_new_key("--read-only").client().delete_bucket_lifecycle(Bucket="data")
    s3.delete_bucket_lifecycle(Bucket="data")
    with refused("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket="data")
    changes = [it for it in tenant.audit() if it["action"] == "set-lifecycle"]
    assert [it["detail"].split("; ")[1] for it in changes] == [
        "enabled rules: 4",
        "enabled rules: 0",
    ]
    assert {it["actor"] for it in changes} == {tenant.access_key}


def test_a_bad_rule_changes_nothing(s3: S3Client) -> None:
    kept = put_rules(s3, DAILY)
    bad: list[tuple[str, dict[str, Any]]] = [
        ("NotImplemented", DAILY | {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}),
        ("InvalidRequest", {}),
        ("InvalidArgument", {"Expiration": {"Days": 0}}),
        ("InvalidArgument", {"Expiration": {"Date": datetime(2100, 1, 1, 12, tzinfo=UTC)}}),
        ("InvalidArgument", {"NoncurrentVersionExpiration": {"NewerNoncurrentVersions": 1}}),
        ("InvalidArgument", DAILY | {"ID": "rule 0"}),
        ("MalformedXML", DAILY | {"Status": "enabled"}),
        ("MalformedXML", DAILY | {"Prefix": "a", "Filter": {"Prefix": "b"}}),
        (
            "InvalidRequest",
            {"Filter": {"Tag": TAG}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}},
        ),
    ]
    for code, rule in bad:
        with refused(code):
            put_rules(s3, DAILY, rule)
    assert s3.get_bucket_lifecycle_configuration(Bucket="data")["Rules"] == kept


def test_an_answer_says_when_its_object_expires(s3: S3Client) -> None:
    date = {"Expiration": {"Date": datetime(2100, 1, 1, tzinfo=UTC)}}
    put_rules(s3, {"Filter": {"Tag": TAG}} | date)
    said = 'expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="rule 0"'
    assert s3.put_object(Bucket="data", Key="a", Tagging="class=scratch")["Expiration"] == said
    assert s3.head_object(Bucket="data", Key="a")["Expiration"] == said
    assert "Expiration" not in s3.put_object(Bucket="data", Key="b")
    put_rules(s3, {"Prefix": "b"} | date)
    assert "Expiration" not in s3.get_object(Bucket="data", Key="a")


def test_versions_markers_and_uploads_expire_under_the_prefix_alone(s3: S3Client) -> None:
    for key in ("kept", "old/a", "old/a", "old/b"):
        s3.put_object(Bucket="data", Key=key, Body=b"body")
        s3.create_multipart_upload(Bucket="data", Key=key)
    rest = {
        "NoncurrentVersionExpiration": {"NoncurrentDays": 1},
        "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1},
    }
    put_rules(s3, {"Prefix": "old/"} | DAILY | rest)
    eventually(lambda: [it["Key"] for it in versions(s3)] == ["kept"])
    assert [it["Key"] for it in s3.list_multipart_uploads(Bucket="data")["Uploads"]] == ["kept"]


def test_a_hold_that_races_with_expiry_wins_or_is_refused(tenant: Tenant, s3: S3Client) -> None:
    """Meanwhile a node is killed, and a job runs."""
    put_rules(s3, {"NoncurrentVersionExpiration": {"NoncurrentDays": 1}})

    def race(number: int) -> dict[str, bytes]:
        """Returns the versions that must stay."""
        where: dict[str, Any] = {"Bucket": "data", "Key": str(number)}
        bodies = [os.urandom(1000) for _ in range(2)]
        old, new = (s3.put_object(**where, Body=body)["VersionId"] for body in bodies)
        time.sleep(number % 30 / 10)
        try:
            s3.put_object_legal_hold(**where, VersionId=old, LegalHold={"Status": "ON"})
        except ClientError as error:
            if error.response["Error"]["Code"] != "NoSuchVersion":
                raise
            return {new: bodies[1]}
        return {old: bodies[0], new: bodies[1]}

    with ThreadPoolExecutor(40) as pool:
        races = pool.map(race, range(300))
        time.sleep(4)
        os.kill(tenant.cluster.nodes()[1]["pid"], signal.SIGKILL)
        eventually(lambda: tenant.cluster.nodes()[1]["pid"] is None)
        tenant.cluster.dev("start", "storage-2")
        tenant.reprotect()
    staying = {version: body for outcome in races for version, body in outcome.items()}
    assert 300 < len(staying) < 600
    eventually(lambda: len(versions(s3)) <= len(staying))
    found = (
        s3.get_object(Bucket="data", Key=it["Key"], VersionId=it["VersionId"])
        for it in versions(s3)
    )
    assert {it["VersionId"]: it["Body"].read() for it in found} == staying


def test_rules_rest_while_their_tenant_is_suspended(cluster: Cluster) -> None:
    suspended, other = cluster.new_tenant(), cluster.new_tenant()

    def objects(tenant: Tenant) -> Any:
        return cluster.admin("tenant", "usage", tenant.name)[0]["objects"]

    def write_with_rule(tenant: Tenant, days: int) -> None:
        s3 = tenant.client()
        s3.create_bucket(Bucket="data")
        s3.put_object(Bucket="data", Key="due", Body=b"soon")
        put_rules(s3, {"Expiration": {"Days": days}})

    write_with_rule(suspended, 10)
    cluster.admin("tenant", "suspend", suspended.name, "--yes")
    kept = objects(suspended)
    with refused("AccessDenied"):
        suspended.client().list_buckets()
    # The other tenant's object is due later, so its end shows that rules have run.
    write_with_rule(other, 15)
    eventually(lambda: objects(other) == 0)
    assert objects(suspended) == kept
    cluster.admin("tenant", "resume", suspended.name)
    eventually(lambda: not versions(suspended.client()))


def revocation_of(key: Tenant) -> str:
    """Revokes the access key, and returns the command's warnings."""
    order = ["access-key", "revoke", key.name, key.access_key, "--yes"]
    command = [os.environ["KEYFALL"], *order, "--config", str(key.cluster.directory / "admin.toml")]
    return subprocess.run(command, capture_output=True, text=True, check=True).stderr


def test_a_revocation_names_a_rule_behind_a_page_of_later_changes(
    tenant: Tenant, s3: S3Client
) -> None:
    stolen = tenant.with_new_key()
    client = stolen.client()
    put_rules(client, DAILY)
    for _ in range(500):
        put_rules(client, DAILY | {"Status": "Disabled"})
    eventually(lambda: "LIFECYCLE RULES" in revocation_of(stolen))


def test_a_thiefs_rule_is_named_and_can_be_stopped_before_the_tenant_resumes(
    tenant: Tenant, s3: S3Client
) -> None:
    cluster, stolen = tenant.cluster, tenant.with_new_key()
    put_rules(stolen.client(), DAILY)
    cluster.admin("tenant", "suspend", tenant.name, "--yes")
    eventually(lambda: "LIFECYCLE RULES" in revocation_of(stolen))
    assert "LIFECYCLE RULES" not in revocation_of(tenant.with_new_key())
    cluster.admin("tenant", "pause-rules", tenant.name)
    cluster.admin("tenant", "resume", tenant.name)
    assert "rules-paused" in [it["kind"] for it in cluster.admin("status")["warnings"]]

    # Another tenant's later objects show how far the rules would have come.
    s3.put_object(Bucket="data", Key="a", Body=b"body")
    other = cluster.new_tenant().client()
    other.create_bucket(Bucket="data")
    put_rules(other, DAILY)
    for _ in range(2):
        other.put_object(Bucket="data", Key="a", Body=b"body")
        eventually(lambda: not versions(other))
    assert s3.get_object(Bucket="data", Key="a")["Body"].read() == b"body"

    cluster.admin("tenant", "resume-rules", tenant.name)
    eventually(lambda: "Contents" not in s3.list_objects_v2(Bucket="data"))
