"""`keyfall import` from a real MinIO. boto3 compares the two stores."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
import ssl
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

import pytest

import raw
from cluster import MIB, Cluster, Tenant, eventually, refused, run
from minio import KEYS, PASSWORD, USER, Minio, outcome_of
from source_buckets import HELD, Source, after, contents, retained

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.running(tmp_path_factory.mktemp("import") / "cluster", tls=True) as running:
        yield running
    shutil.rmtree(running.directory)


@pytest.fixture(scope="module")
def minio(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Minio]:
    with Minio.running(tmp_path_factory.mktemp("minio")) as running:
        yield running


def test_a_bucket_arrives_with_its_history_locks_and_settings(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=True), tenant.client()
    lapsed = source.put("record", **retained("COMPLIANCE", 3))
    held = source.put("record", **HELD, Tagging="a=b%20c&d=", Metadata={"note": "two  spaces"})
    source.delete("record")
    kept = source.put(
        "record", **retained("GOVERNANCE", 9999), ContentType="a/b", CacheControl="no-cache"
    )
    free = source.put("odd +%&<é\x01 name", Body=b"")
    source.put("sealed", ServerSideEncryption="aws:kms", SSEKMSKeyId="key")
    source.put_parts("parts", [6 * MIB, 5 * MIB, 7], **HELD, Tagging="e=f")
    source.delete("parts")
    default: Any = {
        "ObjectLockEnabled": "Enabled",
        "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}},
    }
    source.s3.put_object_lock_configuration(Bucket=source.name, ObjectLockConfiguration=default)
    rule: Any = {
        "ID": "a",
        "Status": "Enabled",
        "Filter": {"Prefix": "x"},
        "Expiration": {"Days": 9},
    }
    source.s3.put_bucket_lifecycle_configuration(
        Bucket=source.name, LifecycleConfiguration={"Rules": [rule]}
    )
    time.sleep(3)

    counts, problems = minio.run_import(tenant, source.option, "--verify", "--final")

    assert (problems, counts["versions_copied"], counts["versions_verified"]) == ([], 8, 8)
    source.assert_same_in(tenant)
    assert (
        s3.get_object_lock_configuration(Bucket=source.name)["ObjectLockConfiguration"] == default
    )
    assert s3.get_bucket_lifecycle_configuration(Bucket=source.name)["Rules"] == [rule]
    for locked in (held, kept):
        with refused("AccessDenied"):
            s3.delete_object(**locked)
    for unlocked in (lapsed, free):
        assert s3.delete_object(**unlocked)["VersionId"] == unlocked["VersionId"]
        with refused("NoSuchVersion"):
            s3.get_object(**unlocked)
    assert len(tenant.cluster.admin("access-key", "list", tenant.name)) == 1
    assert any("imports" in str(entry.get("detail")) for entry in tenant.audit())
    tenant.reprotect()
    config = f"--config={tenant.cluster.directory}/admin.toml"
    assert held["VersionId"] in run(
        os.environ["KEYFALL"], "exposure", tenant.name, "--json", config
    )


def test_the_access_log_and_the_audit_show_imported_ids(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=True), tenant.client()
    version = source.put("a", **HELD)
    minio.run_import(tenant, source.option)

    s3.get_object(Bucket=source.name, Key="a")["Body"].read()
    s3.put_object_legal_hold(**version, LegalHold={"Status": "OFF"})

    config = f"--config={tenant.cluster.directory}/admin.toml"
    lines = run(os.environ["KEYFALL"], "access-log", tenant.name, "--json", config).splitlines()
    reads = [it for it in map(json.loads, lines) if it.get("operation") == "GetObject"]
    assert [it["version_id"] for it in reads] == [version["VersionId"]]
    lifted = [it["detail"] for it in tenant.audit() if it["action"] == "lift-hold"]
    assert lifted == [f"object version {version['VersionId']}"]


def test_another_run_brings_what_is_new_and_weakens_no_lock(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=True), tenant.client()
    first, other = source.put("a", **retained("GOVERNANCE", 5000)), source.put("b")
    minio.run_import(tenant, source.option)
    source.put("a")
    source.delete("b")
    longer: Any = {"Mode": "GOVERNANCE", "RetainUntilDate": after(9000)}
    source.s3.put_object_retention(**first, Retention=longer)
    source.s3.put_object_legal_hold(**other, LegalHold={"Status": "ON"})
    source.s3.put_object_tagging(**other, Tagging={"TagSet": [{"Key": "k", "Value": "v"}]})

    counts, problems = minio.run_import(tenant, source.option)

    assert (problems, counts["versions_copied"], counts["versions_updated"]) == ([], 2, 2)
    source.assert_same_in(tenant)
    shorter = longer | {"RetainUntilDate": after(100)}
    source.s3.put_object_retention(**first, Retention=shorter, BypassGovernanceRetention=True)
    source.s3.put_object_legal_hold(**other, LegalHold={"Status": "OFF"})
    _, problems = minio.run_import(tenant, source.option)
    assert {it["version_id"] for it in problems} == {first["VersionId"], other["VersionId"]}
    assert s3.get_object_retention(**first)["Retention"] == longer
    assert s3.get_object_legal_hold(**other)["LegalHold"] == {"Status": "ON"}


def test_null_versions_follow_the_source_but_replace_no_clients_write(
    minio: Minio, tenant: Tenant
) -> None:
    source, s3 = Source(minio, locked=False), tenant.client()
    for status in (None, None, "Enabled", "Suspended"):
        if status:
            config: Any = {"Status": status}
            source.s3.put_bucket_versioning(Bucket=source.name, VersioningConfiguration=config)
        source.put("a b+c")
        if status == "Suspended":
            [differs] = minio.run_import(tenant, source.option)[1]
            assert "--without versioning" in differs["problem"]
            source.assert_same_in(tenant)
            s3.put_bucket_versioning(Bucket=source.name, VersioningConfiguration=config)
        assert minio.run_import(tenant, source.option)[1] == []
        source.assert_same_in(tenant)

    source = Source(minio, locked=False)
    source.put("before")
    s3.create_bucket(Bucket=source.name)
    for key in ("before", "after"):
        s3.put_object(Bucket=source.name, Key=key, Body=b"own")
    source.put("after")
    _, problems = minio.run_import(tenant, source.option, "--undelete")
    assert {it["key"] for it in problems} == {"before", "after"}
    assert {it["Size"] for it in s3.list_objects_v2(Bucket=source.name)["Contents"]} == {3}


def test_what_cannot_be_carried_is_named_and_the_rest_arrives(minio: Minio, tenant: Tenant) -> None:
    source = Source(minio, locked=False)
    source.put("a")
    statement = {
        "Effect": "Allow",
        "Principal": "*",
        "Action": "s3:GetObject",
        "Resource": f"arn:aws:s3:::{source.name}/*",
    }
    policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
    source.s3.put_bucket_policy(Bucket=source.name, Policy=policy)

    _, problems = minio.run_import(tenant, source.option, "--bucket=missing")

    said = {it["bucket"]: it["problem"] for it in problems}
    assert "policy" in said[source.name]
    assert "NoSuchBucket" in said["missing"]
    assert [it["Name"] for it in tenant.client().list_buckets()["Buckets"]] == [source.name]
    source.assert_same_in(tenant)
    assert "--without policy" in said[source.name]
    assert len(minio.run_import(tenant, source.option, "--without=acl")[1]) == 1
    assert minio.run_import(tenant, source.option, "--without=acl,policy")[1] == []


@pytest.mark.parametrize("locked", [False, True])
def test_what_the_source_has_deleted_for_good_is_named(
    minio: Minio, tenant: Tenant, *, locked: bool
) -> None:
    source, s3 = Source(minio, locked=locked), tenant.client()
    # The listings have two pages each.
    with ThreadPoolExecutor(8) as pool:
        versions = list(pool.map(source.put, (f"{n:04}" for n in range(1010))))
    gone = [versions[n] for n in (0, 500, 999, 1000, 1009)]
    source.put("0500/below")
    if locked:
        source.put("0500")
        where: Any = {"Bucket": source.name, "Key": "0007"}
        gone.append(where | {"VersionId": source.s3.delete_object(**where)["VersionId"]})
        source.put("0007")
    assert minio.run_import(tenant, source.option)[1] == []
    for version in gone:
        source.s3.delete_object(**version)

    for options in (["--verify"], []):
        _, problems = minio.run_import(tenant, source.option, *options)
        named = sorted((it["key"], it["version_id"]) for it in problems)
        assert named == sorted((it["Key"], it["VersionId"]) for it in gone)

    for version in gone:
        s3.delete_object(**version)
    assert minio.run_import(tenant, source.option, "--verify")[1] == []


def test_an_import_outlasts_its_own_kill_a_nodes_and_a_job(minio: Minio, tenant: Tenant) -> None:
    source, cluster = Source(minio, locked=True), tenant.cluster
    locks = [{}, HELD, retained("COMPLIANCE", 9999)]
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                lambda key: [source.put(str(key), **locks[n % 3]) for n in range(7)], range(160)
            )
        )

    def begin_and_await(objects: int) -> Any:
        importing = minio.begin_import(tenant, source.option, "--parallel=2")
        eventually(lambda: cluster.admin("tenant", "usage", tenant.name)[0]["objects"] >= objects)
        assert importing.poll() is None
        return importing

    with begin_and_await(20) as killed:
        killed.kill()
    importing = begin_and_await(200)
    os.kill(cluster.nodes()[1]["pid"], signal.SIGKILL)
    eventually(lambda: cluster.nodes()[1]["pid"] is None)
    cluster.dev("start", "storage-2")
    tenant.reprotect()

    counts, problems = outcome_of(importing)
    assert (problems, counts["versions_seen"]) == ([], 1120)
    assert counts["versions_copied"] <= 1100
    source.assert_same_in(tenant)


def test_verify_finds_bytes_that_differ_behind_the_same_etag(minio: Minio, tenant: Tenant) -> None:
    source = Source(minio, locked=False)
    source.put("a")
    head = source.s3.head_object(Bucket=source.name, Key="a")
    origin = {
        "x-amz-keyfall-import-version-id": "null",
        "x-amz-keyfall-import-modified": str(int(head["LastModified"].timestamp() * 1000)),
        "x-amz-keyfall-import-etag": head["ETag"].strip('"'),
        "x-amz-keyfall-import-undelete": "true",
    }
    tenant.client().create_bucket(Bucket=source.name)
    forgery = ("PUT", f"/{source.name}/a", origin, bytes(1000))
    assert raw.send_signed(tenant, *forgery).code == "AccessDenied"
    assert raw.send_signed(with_importing_key(tenant), *forgery).status == 200

    assert minio.run_import(tenant, source.option, "--without=checksum")[1] == []
    _, problems = minio.run_import(tenant, source.option, "--verify")
    assert [it["problem"] for it in problems] == ["its bytes differ"]


def with_importing_key(tenant: Tenant) -> Tenant:
    admin = tomllib.loads((tenant.cluster.directory / "admin.toml").read_text())
    request = urllib.request.Request(
        f"{admin['endpoints'][0]}/v1/tenants/{tenant.name}/access-keys",
        json.dumps({"write": True, "release_locks": False, "terms": {"imports": True}}).encode(),
        {"Authorization": f"Bearer {admin['token']}", "Content-Type": "application/json"},
    )
    with urllib.request.urlopen(
        request, context=ssl.create_default_context(cafile=tenant.ca)
    ) as it:
        keys = json.load(it)
    return replace(tenant, access_key=keys["access_key"], secret_key=keys["secret_key"])


def test_credentials_come_from_the_environment_or_a_profile(
    minio: Minio, tenant: Tenant, tmp_path: Path
) -> None:
    source = Source(minio, locked=False)
    source.put("a")
    for env, code in (({}, 2), (KEYS | {"AWS_SECRET_ACCESS_KEY": "wrong"}, 1)):
        with minio.begin_import(tenant, env=env) as importing:
            assert importing.wait() == code
    file = tmp_path / "credentials"
    file.write_text(f"[old]\nAWS_ACCESS_KEY_ID = {USER}\naws_secret_access_key = {PASSWORD}\n")
    profile = {"AWS_PROFILE": "old", "AWS_SHARED_CREDENTIALS_FILE": str(file)}
    assert minio.run_import(tenant, source.option, env=profile)[0]["versions_copied"] == 1


def test_every_bucket_comes_from_another_keyfall_over_https(tenant: Tenant, s3: S3Client) -> None:
    other = tenant.cluster.new_tenant()
    ids = [s3.put_object(Bucket="data", Key="a", Body=bytes(n))["VersionId"] for n in range(3)]
    s3.delete_object(Bucket="data", Key="a", VersionId=ids[0])
    s3.delete_object(Bucket="data", Key="a")
    # Listed dates are whole seconds, so only the listing's order shows how these alternate.
    for _ in range(4):
        s3.put_object(Bucket="data", Key="b", Body=b"")
        s3.delete_object(Bucket="data", Key="b")
    env = dict(zip(KEYS, (tenant.access_key, tenant.secret_key), strict=True))

    assert Minio(tenant.url, s3).run_import(other, env=env | {"AWS_CA_BUNDLE": tenant.ca})[1] == []

    assert contents(other.client(), "data") == contents(s3, "data")
    # boto3 lists versions and delete markers apart.
    listings = [raw.send_signed(it, "GET", "/data?versions=").body for it in (tenant, other)]
    ours, theirs = (re.findall(rb"<VersionId>(.*?)<", listing) for listing in listings)
    assert (len(ours), ours) == (11, theirs)


def test_a_bucket_that_the_source_has_deleted_is_named(tenant: Tenant, s3: S3Client) -> None:
    source, other = Minio(tenant.url, s3), tenant.cluster.new_tenant()
    env = dict(zip(KEYS, (tenant.access_key, tenant.secret_key), strict=True))
    env["AWS_CA_BUNDLE"] = tenant.ca
    s3.create_bucket(Bucket="old")
    s3.put_object(Bucket="old", Key="a")
    assert source.run_import(other, env=env)[1] == []
    s3.delete_object(Bucket="old", Key="a")
    s3.delete_bucket(Bucket="old")
    assert [it["bucket"] for it in source.run_import(other, env=env)[1]] == ["old"]
    assert source.run_import(other, "--bucket=data", env=env)[1] == []
    other.client().delete_object(Bucket="old", Key="a")
    other.client().delete_bucket(Bucket="old")
    assert source.run_import(other, env=env)[1] == []
