"""Sends a 5 GiB object up and down during a sweep, and reports each node's growth in memory.

It needs 20 GB of disk, so it runs only when named: `tests/clients/run -s measure_large_object.py`.
"""

from __future__ import annotations

import hashlib
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import pytest

import raw
from cluster import MIB, Tenant

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

SIZE_MIB = 5 << 10
ALLOWED_GROWTH_MIB = 256


def memory_mib(pid: int, field: str) -> int:
    found = re.search(rf"{field}:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    assert found
    return int(found[1]) >> 10


def test_5_gib_go_up_and_down_in_bounded_memory(tenant: Tenant, s3: S3Client) -> None:
    cluster, block = tenant.cluster, os.urandom(MIB)
    for index in range(64):
        s3.put_object(Bucket="data", Key=f"old/{index}", Body=block * 8)
    pids = {node["name"]: node["pid"] for node in cluster.nodes()}
    before = {name: memory_mib(pid, "VmRSS") for name, pid in pids.items()}
    # Slow enough to outlast both transfers.
    cluster.admin("sweep", "limit", tenant.name, "2MB")
    cluster.admin("key", "revoke", tenant.name, "--yes")
    sent, received = hashlib.md5(), hashlib.md5()

    def body() -> Iterator[bytes]:
        for index in range(SIZE_MIB):
            piece = index.to_bytes(8) + block[8:]
            sent.update(piece)
            yield piece

    started, connection = time.monotonic(), raw.connect(tenant)
    headers = raw.sign(tenant, "PUT", "/data/large", {"Content-Length": str(SIZE_MIB * MIB)})
    connection.request("PUT", "/data/large", body(), headers)
    assert connection.getresponse().getheader("ETag") == f'"{sent.hexdigest()}"'
    up = time.monotonic()
    for piece in s3.get_object(Bucket="data", Key="large")["Body"].iter_chunks(MIB):
        received.update(piece)
    down = time.monotonic()

    growth = {name: memory_mib(pid, "VmHWM") - before[name] for name, pid in pids.items()}
    print(f"\nup {up - started:.1f} s, down {down - up:.1f} s, growth in MiB: {growth}")
    assert received.digest() == sent.digest()
    if cluster.admin("status", tenant.name)["bytes_left"] == 0:
        pytest.fail("the sweep ended before the transfers did")
    assert max(growth.values()) <= ALLOWED_GROWTH_MIB
