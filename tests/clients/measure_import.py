"""Times `keyfall import` from MinIO. Run it with `tests/clients/run -s measure_import.py`."""

from __future__ import annotations

import os
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime
from functools import partial
from io import BytesIO
from pathlib import Path
from typing import Any

import boto3
import pytest

from cluster import MIB, Cluster, Tenant, eventually, run
from minio import PASSWORD, USER, Minio, outcome_of

WRITERS = 8
UNTIL = {"ObjectLockRetainUntilDate": datetime(2100, 1, 1, tzinfo=UTC)}
LOCKS: list[Any] = [
    {},
    {"ObjectLockLegalHoldStatus": "ON"},
    {"ObjectLockMode": "COMPLIANCE"} | UNTIL,
    {"ObjectLockMode": "GOVERNANCE"} | UNTIL,
]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster.running(tmp_path / "cluster", tls=False) as running:
        yield running
    shutil.rmtree(running.directory)


@pytest.fixture
def minio(tmp_path: Path) -> Iterator[Minio]:
    with Minio.running(tmp_path / "minio") as running:
        yield running


def write(url: str, size: int, versions: list[Any], keys: range) -> None:
    s3, body = boto3.Session(USER, PASSWORD).client("s3", endpoint_url=url), os.urandom(size)
    for key in keys:
        for lock in versions:
            if size > MIB:
                s3.upload_fileobj(BytesIO(body), "data", str(key))
            else:
                s3.put_object(Bucket="data", Key=f"{key % 100}/{key}", Body=body, **lock)


def fill(minio: Minio, keys: int, size: int, versions: list[Any]) -> None:
    minio.s3.create_bucket(Bucket="data", ObjectLockEnabledForBucket=len(versions) > 1)
    with ProcessPoolExecutor(WRITERS) as pool:
        shares = [range(first, keys, WRITERS) for first in range(WRITERS)]
        list(pool.map(partial(write, minio.url, size, versions), shares))


def rclone(minio: Minio, tenant: Tenant, *options: str) -> None:
    env = {"RCLONE_CONFIG": os.devnull}
    names = ("TYPE", "PROVIDER", "ENDPOINT", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY")
    for remote, values in {
        "OLD": ("s3", "Minio", minio.url, USER, PASSWORD),
        "NEW": ("s3", "Other", tenant.url, tenant.access_key, tenant.secret_key),
    }.items():
        env |= {
            f"RCLONE_CONFIG_{remote}_{name}": it for name, it in zip(names, values, strict=True)
        }
    run("rclone", "copy", *options, "old:data", "new:data", env=env)


@pytest.mark.parametrize(("keys", "size"), [(10_000, 4096), (24, 64 * MIB)])
def test_against_rclone(cluster: Cluster, minio: Minio, keys: int, size: int) -> None:
    fill(minio, keys, size, [{}])
    tools: dict[str, Any] = {
        "keyfall import": minio.run_import,
        "rclone copy": partial(rclone, minio),
        "rclone copy --transfers 64": lambda tenant: rclone(minio, tenant, "--transfers=64"),
    }
    # Whichever went first would meet cold caches.
    rclone(minio, warmer := cluster.new_tenant())
    cluster.admin("tenant", "delete", warmer.name, "--yes")
    for name, copy in list(tools.items()) * 5:
        tenant, began = cluster.new_tenant(), time.monotonic()
        copy(tenant)
        print(f"{keys} objects of {size} bytes, {name}: {time.monotonic() - began:.2f} s")
        assert cluster.admin("tenant", "usage", tenant.name)[0]["bytes"] == keys * size
        cluster.admin("tenant", "delete", tenant.name, "--yes")


def test_100_000_versions_through_a_kill_and_a_job(tenant: Tenant, minio: Minio) -> None:
    fill(minio, 25_000, 1024, LOCKS)
    cluster, began, importing = tenant.cluster, time.monotonic(), minio.begin_import(tenant)
    time.sleep(3)
    os.kill(cluster.nodes()[1]["pid"], signal.SIGKILL)
    eventually(lambda: cluster.nodes()[1]["pid"] is None)
    cluster.dev("start", "storage-2")
    tenant.reprotect()
    assert importing.poll() is None
    counts, problems = outcome_of(importing)
    print(f"{counts} in {time.monotonic() - began:.0f} s")
    assert problems == []
    counts, problems = minio.run_import(tenant, "--verify")
    assert (problems, counts["versions_copied"], counts["versions_verified"]) == ([], 0, 100_000)
