"""Whatever a source's keys have been through, a plain client reads the same from both stores once
an import exits 0, and an operator who does as its lines say gets there."""

from __future__ import annotations

import os
import random
import re
import shutil
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import pytest
from botocore.exceptions import ClientError
from botocore.handlers import add_expect_header

import seaweedfs
from cluster import MIB, Cluster, Tenant
from minio import Minio
from source_buckets import Source

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

FIRST_SEED = int(os.environ.get("KEYFALL_TEST_SEED", "20"))
KEYS = [f"{folder}key-{n:02}" for folder in ("", "folder/") for n in range(12)]
PART_SIZES = ([7], [0], [5 * MIB, 7], [5 * MIB, 0], [9 * MIB, 5 * MIB, 1])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.running(tmp_path_factory.mktemp("import") / "cluster", tls=False) as running:
        yield running
    shutil.rmtree(running.directory)


@pytest.fixture(scope="module", params=["minio", "weed"])
def store(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Minio]:
    is_minio = request.param == "minio"
    with Minio.running(tmp_path_factory.mktemp("minio")) if is_minio else seaweedfs.running() as it:
        # botocore hangs after an empty PUT that got no "100 Continue".
        it.s3.meta.events.unregister("before-call.s3", add_expect_header)
        yield it


def history(s3: S3Client, bucket: str, key: str) -> list[dict[str, str]]:
    """Newest first. boto3 would list the versions and the delete markers apart."""
    bodies: list[bytes] = []

    def keep(response_dict: Any, **_: Any) -> None:
        bodies.append(response_dict["body"])

    s3.meta.events.register("before-parse.s3.ListObjectVersions", keep)
    s3.list_object_versions(Bucket=bucket, Prefix=key)
    s3.meta.events.unregister("before-parse.s3.ListObjectVersions", keep)
    entries = re.findall(r"<(Version|DeleteMarker)>(.*?)</\1>", bodies[-1].decode())
    return [dict(re.findall(r"<(\w+)>([^<]*)</", it), kind=kind) for kind, it in entries]


def read(s3: S3Client, **where: Any) -> Any:
    """The whole object, and then its parts, as long as bytes are missing."""
    try:
        whole = s3.get_object(**where)
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]
    body, by_parts, parts = whole["Body"].read(), b"", list[Any]()
    while "-" in whole["ETag"] and len(by_parts) < len(body):
        part = s3.get_object(**where, PartNumber=len(parts) + 1)
        by_parts += part["Body"].read()
        parts.append((part["ContentLength"], part.get("PartsCount")))
    assert not parts or by_parts == body
    return whole.get("VersionId", "null"), whole["ETag"], hash(body), parts


def assert_same(source: Source, s3: S3Client, key: str) -> None:
    where = {"Bucket": source.name, "Key": key}
    assert read(s3, **where) == read(source.s3, **where), key
    ours, theirs = (history(it, source.name, key) for it in (s3, source.s3))
    for version in theirs:
        if version["kind"] == "Version" and version["VersionId"] != "null":
            named = where | {"VersionId": version["VersionId"]}
            assert read(s3, **named) == read(source.s3, **named), key
    orders = [[(it["VersionId"], it["kind"]) for it in side] for side in (ours, theirs)]
    assert sorted(orders[0]) == sorted(orders[1]), key
    # SeaweedFS lists the null version last, and as the latest, whenever it was written.
    if theirs and (theirs[-1]["VersionId"], theirs[-1]["IsLatest"]) == ("null", "true"):
        orders = [[it for it in order if it[0] != "null"] for order in orders]
    assert orders[0] == orders[1], key
    # Otherwise a rule would count a version's noncurrent days from before it was written.
    dates = [it["LastModified"] for it in ours]
    assert dates == sorted(dates, reverse=True), key


def change(source: Source, key: str, draw: random.Random) -> None:
    kind = draw.choices(["put", "empty", "large", "parts", "delete", "by id"], [8, 2, 1, 2, 6, 7])[
        0
    ]
    if kind == "parts":
        source.put_parts(key, draw.choice(PART_SIZES))
    elif kind == "delete":
        source.delete(key)
    elif kind != "by id":
        source.put(key, Body=draw.randbytes({"put": 100, "empty": 0, "large": 9 * MIB}[kind]))
    elif versions := history(source.s3, source.name, key):
        version = draw.choice([versions[0], draw.choice(versions)])
        source.s3.delete_object(Bucket=source.name, Key=key, VersionId=version["VersionId"])


def set_versioning(s3: S3Client, bucket: str, status: Any) -> None:
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def import_as_told(store: Minio, source: Source, tenant: Tenant, *options: str) -> None:
    s3, more = tenant.client(), list[str]()
    for _ in range(5):
        _, problems = store.run_import(tenant, source.option, *options, *more)
        if not problems:
            return
        for line in problems:
            where, said = {"Bucket": source.name, "Key": line["key"]}, line["problem"]
            if "delete it here" in said:
                s3.delete_object(**where, VersionId=line["version_id"])
            if "`--undelete`" in said:
                more = ["--undelete"]
            if "once more in the source" in said:
                source.put(line["key"])
            if "versioning setting" in said:
                status = source.s3.get_bucket_versioning(Bucket=source.name)["Status"]
                set_versioning(s3, source.name, status)
    pytest.fail(f"the move does not end: {problems}")


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 3))
def test_both_stores_read_the_same(store: Minio, tenant: Tenant, seed: int) -> None:
    draw, source, s3 = random.Random(seed), Source(store, locked=False), tenant.client()
    statuses = [None, "Enabled", draw.choice(["Enabled", "Suspended"]), "Suspended", "Enabled"]
    for nth, status in enumerate(statuses, 1):
        # SeaweedFS tells a null version's place only by its date, in whole seconds.
        time.sleep(1.1)
        if status:
            set_versioning(source.s3, source.name, status)
        for key in KEYS:
            for _ in range(draw.choice([0, 1, 1, 2, 4])):
                change(source, key, draw)
        is_last = nth == len(statuses)
        if is_last or draw.random() < 0.6:
            import_as_told(store, source, tenant, *(["--verify", "--final"] if is_last else []))
            for key in KEYS:
                assert_same(source, s3, key)
