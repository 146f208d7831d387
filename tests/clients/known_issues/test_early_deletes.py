"""What an import makes of clients' deletes of keys that no run has copied yet."""

from __future__ import annotations

import shutil
import time
from collections.abc import Iterator
from typing import Any

import pytest

from cluster import Tenant
from minio import Minio
from source_buckets import HELD, Source

from .lab import Lab
from .scenes import acme
from .verdicts import expect, need, open_bug, require, within


@pytest.fixture
def minio(lab: Lab) -> Iterator[Minio]:
    need(shutil.which("minio"), "MinIO")
    with Minio.running(lab.scratch / "minio") as running:
        yield running


def begin_move(lab: Lab, minio: Minio, *, versioned: bool = True) -> tuple[Tenant, Source]:
    tenant, source = acme(lab).tenant, Source(minio, locked=versioned)
    require(not minio.run_import(tenant, source.option)[1], "the first run has problems")
    return tenant, source


def versions(tenant: Tenant, source: Source) -> list[str]:
    listing = tenant.client().list_object_versions(Bucket=source.name)
    return [it["Key"] for it in listing.get("Versions", [])]


def test_a_version_is_copied_once_both_of_a_clients_markers_are_removed(
    lab: Lab, minio: Minio
) -> None:
    tenant, source = begin_move(lab, minio)
    s3 = tenant.client()
    for key in ("once", "twice"):
        source.put(key, **HELD)
    time.sleep(1.5)  # The deletes must be later by a source's whole seconds too.
    keys = ("once", "twice", "twice")
    markers = [s3.delete_object(Bucket=source.name, Key=key)["VersionId"] for key in keys]
    for key, marker in zip(keys, markers, strict=True):
        s3.delete_object(Bucket=source.name, Key=key, VersionId=marker)

    minio.run_import(tenant, source.option, "--final")

    copied = versions(tenant, source)
    expect("twice" in copied, "a version that nobody deleted is left out", sign="once" in copied)


def test_a_version_that_was_deleted_by_its_id_before_its_first_copy_stays_deleted(
    lab: Lab, minio: Minio
) -> None:
    tenant, source = begin_move(lab, minio)
    version = source.put("key")
    time.sleep(1.5)
    tenant.client().delete_object(**version)

    _, problems = minio.run_import(tenant, source.option, "--final")

    expect(not versions(tenant, source), f"it is copied, and the problems are {problems}")


def test_a_key_that_was_deleted_with_its_etag_before_its_first_copy_stays_deleted(
    lab: Lab, minio: Minio
) -> None:
    tenant, source = begin_move(lab, minio, versioned=False)
    etag = source.s3.head_object(**source.put("deleted"))["ETag"]
    source.put("other")
    time.sleep(1.5)
    for key, named in (("deleted", etag), ("other", f'"{"0" * 32}"')):
        tenant.client().delete_object(Bucket=source.name, Key=key, IfMatch=named)

    _, problems = minio.run_import(tenant, source.option, "--final")

    assert versions(tenant, source) == ["other"]
    assert [it["key"] for it in problems] == ["deleted"]
    assert minio.run_import(tenant, source.option, "--undelete")[1] == []


@open_bug("import-misjudges-early-deletes")
def test_a_versioned_key_that_was_deleted_with_its_etag_before_its_first_copy_stays_deleted(
    lab: Lab, minio: Minio
) -> None:
    tenant, source = begin_move(lab, minio)
    s3 = tenant.client()
    etag = source.s3.head_object(**source.put("key"))["ETag"]
    time.sleep(1.5)
    s3.delete_object(Bucket=source.name, Key="key", IfMatch=etag)

    _, problems = minio.run_import(tenant, source.option, "--final")

    is_served = s3.list_objects_v2(Bucket=source.name)["KeyCount"]
    expect(not is_served, f"it is copied, and the problems are {problems}")


def test_a_delete_with_an_etag_takes_no_version_out_of_a_keys_history(
    lab: Lab, minio: Minio
) -> None:
    tenant, source = begin_move(lab, minio)
    etag = source.s3.head_object(**source.put("key"))["ETag"]
    source.put("key")
    time.sleep(1.5)
    tenant.client().delete_object(Bucket=source.name, Key="key", IfMatch=etag)

    assert minio.run_import(tenant, source.option, "--final")[1] == []
    source.assert_same_in(tenant)


def test_a_key_that_was_purged_newest_first_before_its_first_copy_stays_deleted(
    lab: Lab, minio: Minio
) -> None:
    tenant, source = begin_move(lab, minio)
    s3 = tenant.client()
    source.put("key")
    time.sleep(1.5)
    where: Any = {"Bucket": source.name, "Key": "key"}
    own = [s3.put_object(**where)["VersionId"], s3.delete_object(**where)["VersionId"]]
    for version in reversed(own):
        s3.delete_object(**where, VersionId=version)

    _, problems = minio.run_import(tenant, source.option, "--final")

    assert versions(tenant, source) == []
    assert [it["key"] for it in problems] == ["key"]


def test_an_uncopied_key_stays_deleted_once_a_rule_has_cleared_its_marker(
    lab: Lab, minio: Minio
) -> None:
    tenant, source = begin_move(lab, minio)
    s3 = tenant.client()
    source.put("key")
    time.sleep(1.5)
    s3.delete_object(Bucket=source.name, Key="key")
    rule: Any = {"Status": "Enabled", "Filter": {}}
    rule["Expiration"] = {"ExpiredObjectDeleteMarker": True}
    s3.put_bucket_lifecycle_configuration(
        Bucket=source.name, LifecycleConfiguration={"Rules": [rule]}
    )
    require(
        within(180, lambda: "DeleteMarkers" not in s3.list_object_versions(Bucket=source.name)),
        "the rule does nothing",
    )
    s3.delete_bucket_lifecycle(Bucket=source.name)

    _, problems = minio.run_import(tenant, source.option, "--final")

    assert versions(tenant, source) == []
    assert [it["key"] for it in problems] == ["key"]
