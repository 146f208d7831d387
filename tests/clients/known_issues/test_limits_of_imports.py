"""Deletes that no clock can order against a source's writes, and keys that end during a run."""

from __future__ import annotations

import os
import shutil
import time
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler
from typing import Any

from cluster import Tenant, refused
from minio import Minio, open_buckets
from source_buckets import Source
from test_import_completeness import refuse, relay, serving

from .faults import WallClock
from .lab import Lab
from .scenes import acme
from .verdicts import expect, need, open_bug, require, within


def test_a_key_that_a_client_deleted_before_the_buckets_first_run_stays_deleted(lab: Lab) -> None:
    archive, tenant = acme(lab).tenant, lab.bucket("arrived").tenant
    store, s3 = Minio(archive.url, archive.client()), tenant.client()
    source = Source(store, locked=False)
    for key in ("deleted", "kept"):
        source.put(key)
    s3.create_bucket(Bucket=source.name)
    s3.delete_object(Bucket=source.name, Key="deleted")

    env = {"AWS_ACCESS_KEY_ID": archive.access_key, "AWS_SECRET_ACCESS_KEY": archive.secret_key}
    _, problems = store.run_import(tenant, source.option, env=env)

    expect(not s3.list_objects_v2(Bucket=source.name)["KeyCount"], "an older write is served")
    assert ["`--undelete`" in it["problem"] for it in problems] == [True, True]
    assert store.run_import(tenant, source.option, "--undelete", env=env)[1] == []
    source.assert_same_in(tenant)


def test_an_import_goes_on_with_its_profile_once_the_keys_in_its_environment_have_ended(
    lab: Lab,
) -> None:
    bucket, tenant = acme(lab, 1), lab.bucket("arrived").tenant
    lasting, temporary = bucket.tenant, bucket.tenant.with_new_key()
    require(within(30, lambda: temporary.client().list_buckets()), "the new key does not work")
    store, file = Minio(lasting.url, lasting.client()), lab.scratch / "credentials"
    file.write_text(
        f"[default]\naws_access_key_id = {lasting.access_key}\n"
        f"aws_secret_access_key = {lasting.secret_key}\n"
    )
    refusals: list[str] = []

    class Proxy(BaseHTTPRequestHandler):
        """The temporary keys expire once the bucket has been listed."""

        def do_GET(self) -> None:
            if temporary.access_key in self.headers["Authorization"] and "/data/0" in self.path:
                refusals.append(self.path)
                refuse(self, 400, "ExpiredToken")
            else:
                relay(self, store)

        def do_HEAD(self) -> None:
            self.do_GET()

    env = {
        "AWS_ACCESS_KEY_ID": temporary.access_key,
        "AWS_SECRET_ACCESS_KEY": temporary.secret_key,
        "AWS_SHARED_CREDENTIALS_FILE": os.fspath(file),
    }
    with serving(Proxy, store) as proxy:
        importing = proxy.begin_import(tenant, "--bucket=data", "--undelete", env=env)
        said = importing.communicate()[0]

    expect(not importing.returncode, f"the import fails: {said}", sign=refusals)


def test_a_key_that_a_client_deleted_stays_deleted_though_the_sources_clock_is_ahead(
    lab: Lab,
) -> None:
    need(shutil.which("minio"), "MinIO")
    clock = WallClock(lab)
    clock.shift(-300)
    lab.plan()
    lab.up(clock.env)
    tenant = lab.bucket("acme").tenant
    with Minio.running(lab.scratch / "minio") as minio:
        source, s3 = Source(minio, locked=False), tenant.client()
        source.put("key")
        require(not minio.run_import(tenant, source.option)[1], "the first run has problems")
        source.put("key")
        with refused("BucketIsBeingImported"):
            s3.delete_object(Bucket=source.name, Key="key")
        open_buckets(tenant)
        s3.delete_object(Bucket=source.name, Key="key")

        minio.run_import(tenant, source.option)

    expect(not s3.list_objects_v2(Bucket=source.name)["KeyCount"], "the deleted key is back")


def test_a_rules_marker_keeps_no_version_of_the_source_out(lab: Lab) -> None:
    need(shutil.which("minio"), "MinIO")
    tenant = acme(lab).tenant
    with Minio.running(lab.scratch / "minio") as minio:
        source, s3 = Source(minio, locked=True), tenant.client()
        source.put("key")
        require(not minio.run_import(tenant, source.option)[1], "the first run has problems")
        newer = source.put("key")["VersionId"]
        rule: Any = {"Status": "Enabled", "Filter": {}}
        rule["Expiration"] = {"Date": datetime(2020, 1, 1, tzinfo=UTC)}
        s3.put_object(Bucket="data", Key="key")
        for name in (source.name, "data"):
            s3.put_bucket_lifecycle_configuration(
                Bucket=name, LifecycleConfiguration={"Rules": [rule]}
            )
        has_expired = within(60, lambda: not s3.list_objects_v2(Bucket="data")["KeyCount"])
        require(has_expired, "the rule does nothing in an open bucket")
        s3.delete_bucket_lifecycle(Bucket=source.name)

        _, problems = minio.run_import(tenant, source.option)

    listing = s3.list_object_versions(Bucket=source.name)
    copied = [it["VersionId"] for it in listing["Versions"]]
    expect(newer in copied, f"a version that nobody deleted is left out: {problems}")
    assert "DeleteMarkers" not in listing


def test_a_move_ends_though_the_source_replaced_an_object_by_an_earlier_one(lab: Lab) -> None:
    """Two tenants with a bucket of one name stand for the source, before and after."""
    after = acme(lab)
    before, keys = lab.bucket("before"), lab.admin("tenant", "create", "arrived")
    tenant = Tenant(lab, "arrived", keys["access_key"], keys["secret_key"], after.tenant.url)
    after.must("PUT", "key", b"replacement")
    time.sleep(2)
    before.must("PUT", "key", b"first")

    def problems_of(source: Tenant, *options: str) -> list[Any]:
        env = {"AWS_ACCESS_KEY_ID": source.access_key, "AWS_SECRET_ACCESS_KEY": source.secret_key}
        return Minio(source.url, source.client()).run_import(tenant, *options, env=env)[1]

    require(not problems_of(before.tenant), "the first run has problems")

    problems = problems_of(after.tenant, "--final")

    expect("only Keyfall has it" in str(problems), f"no line shows the way: {problems}")
    tenant.client().delete_object(Bucket="data", Key="key")
    assert problems_of(after.tenant, "--final") == []
    assert tenant.client().get_object(Bucket="data", Key="key")["Body"].read() == b"replacement"


@open_bug("import-trusts-one-listing")
def test_a_final_import_does_not_pass_without_an_object_that_the_source_hides(lab: Lab) -> None:
    need(shutil.which("minio"), "MinIO")
    lab.found()
    tenant = lab.bucket("acme").tenant
    with Minio.running(lab.scratch / "minio") as minio:
        source = Source(minio, locked=False)
        source.put("reports/1", Body=b"hidden")
        source.put("reports")
        served = minio.s3.get_object(Bucket=source.name, Key="reports/1")["Body"].read()
        require(served == b"hidden", "the source has lost the object")

        _, problems = minio.run_import(tenant, source.option, "--verify", "--final")

    keys = [it["Key"] for it in tenant.client().list_objects_v2(Bucket=source.name)["Contents"]]
    require("reports" in keys, f"the import failed: {problems}")
    expect(problems or "reports/1" in keys, f"the import exits 0, and has copied only {keys}")
