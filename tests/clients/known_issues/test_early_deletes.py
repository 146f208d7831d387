"""What becomes of clients' deletes of keys that no run of an import has copied yet."""

from __future__ import annotations

import shutil
from typing import Any

from cluster import refused
from minio import Minio, open_buckets
from source_buckets import Source

from .lab import Lab
from .scenes import acme
from .verdicts import expect, need, require


def test_a_versioned_key_that_was_deleted_with_its_etag_before_its_first_copy_stays_deleted(
    lab: Lab,
) -> None:
    need(shutil.which("minio"), "MinIO")
    tenant = acme(lab).tenant
    with Minio.running(lab.scratch / "minio") as minio:
        source, s3 = Source(minio, locked=True), tenant.client()
        require(not minio.run_import(tenant, source.option)[1], "the first run has problems")
        version = source.put("key")
        where: Any = {"Bucket": source.name, "Key": "key"}
        with_etag = where | {"IfMatch": source.s3.head_object(**version)["ETag"]}
        for delete in (where, version, with_etag):
            with refused("BucketIsBeingImported"):
                s3.delete_object(**delete)
        open_buckets(tenant)
        s3.delete_object(**with_etag)

        _, problems = minio.run_import(tenant, source.option, "--final")

    expect(not s3.list_objects_v2(Bucket=source.name)["KeyCount"], "it is copied")
    assert [it["key"] for it in problems] == ["key"]
