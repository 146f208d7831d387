"""Clients cannot tell that their data is erasure coded."""

from __future__ import annotations

import os
import shutil
import signal
from pathlib import Path
from typing import TYPE_CHECKING, Any

import pytest

from cluster import MIB, Cluster, eventually
from minio import Minio
from source_buckets import HELD, Source

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

NODES = 7
SIZES = [0, 4096, 133_001, (256 << 10) - 1, 256 << 10, MIB - 1, MIB + 1, 3 * MIB + 17]


def write_each_kind(s3: S3Client, prefix: str) -> dict[str, bytes]:
    written = {f"{prefix}/{size}": os.urandom(size) for size in SIZES}
    written[f"{prefix}/zeroes"] = bytes(MIB)
    for key, body in written.items():
        s3.put_object(Bucket="data", Key=key, Body=body)
    source = f"{prefix}/{SIZES[-1]}"
    s3.copy_object(Bucket="data", Key=f"{prefix}/copy", CopySource=f"data/{source}")
    written[f"{prefix}/copy"] = written[source]

    name: dict[str, Any] = {"Bucket": "data", "Key": f"{prefix}/parts"}
    name["UploadId"] = s3.create_multipart_upload(**name)["UploadId"]
    first = os.urandom(5 * MIB + 1)
    uploaded = s3.upload_part(**name, PartNumber=1, Body=first)
    copied = s3.upload_part_copy(
        **name, PartNumber=2, CopySource=f"data/{source}", CopySourceRange=f"bytes=7-{2 * MIB}"
    )
    tags = [uploaded["ETag"], copied["CopyPartResult"]["ETag"]]
    parts: Any = [{"PartNumber": number, "ETag": tag} for number, tag in enumerate(tags, 1)]
    s3.complete_multipart_upload(**name, MultipartUpload={"Parts": parts})
    written[f"{prefix}/parts"] = first + written[source][7 : 2 * MIB + 1]
    return written


def check(s3: S3Client, written: dict[str, bytes]) -> None:
    for key, body in written.items():
        assert s3.get_object(Bucket="data", Key=key)["Body"].read() == body, key
        # Across the ends of shards, and in the last one, which is padded.
        for start in [len(body) // 4 - 99, len(body) // 3 - 99, len(body) - 70] if body else []:
            ranged = s3.get_object(Bucket="data", Key=key, Range=f"bytes={start}-{start + 300}")
            assert ranged["Body"].read() == body[start : start + 301], key


@pytest.mark.parametrize("code", ["3+3", "4+2"])
def test_coded_objects_outlast_a_job_a_lost_disk_and_two_dead_nodes(
    tmp_path: Path, code: str
) -> None:
    options = ["--nodes", str(NODES), "--set", f"code={code}"]
    with Cluster.running(tmp_path / "cluster", *options, tls=False) as cluster:

        def coding() -> Any:
            return cluster.admin("status")["coding"]

        def is_settled() -> bool:
            return all(node["settled"] for node in cluster.admin("node", "list"))

        eventually(lambda: coding()["in_use"] == code and is_settled())
        tenant = cluster.new_tenant()
        # Each check has a gateway of its own, whose cache has none of the chunks.
        clients = [tenant.client(url) for url in cluster.urls()]
        clients[0].create_bucket(Bucket="data")
        written = write_each_kind(clients[0], "first")
        eventually(lambda: coding()["chunks_coded"] > 0)

        cluster.admin("sweep", "pause", tenant.name)
        cluster.admin("key", "revoke", tenant.name, "--yes")
        check(clients[1], written)
        assert any(entry.get("purpose") == "read" for entry in tenant.audit())
        cluster.admin("sweep", "resume", tenant.name)
        cluster.admin("key", "destroy", tenant.name, "--wait", "--yes")
        check(clients[2], written)

        storage = [node for node in cluster.nodes() if node["role"] == "storage"]
        cluster.dev("stop", storage[4]["name"])
        shutil.rmtree(storage[4]["data_dir"])
        Path(storage[4]["data_dir"]).mkdir()
        cluster.dev("start", storage[4]["name"])
        eventually(is_settled)

        for node in storage[5:]:
            os.kill(node["pid"], signal.SIGKILL)
        written |= write_each_kind(clients[0], "second")
        check(clients[3], written)
        # Five nodes are left, which is enough for a write only under 3+3.
        eventually(lambda: code == "3+3" or coding()["chunks_fell_back"] > 0)
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("code", ["3+3", "4+2"])
def test_an_import_is_stored_as_shards_and_outlasts_a_job(tmp_path: Path, code: str) -> None:
    options = ["--nodes", str(NODES), "--set", f"code={code}"]
    (tmp_path / "minio").mkdir()
    with (
        Minio.running(tmp_path / "minio") as minio,
        Cluster.running(tmp_path / "cluster", *options, tls=False) as cluster,
    ):
        source, tenant = Source(minio, locked=True), cluster.new_tenant()
        for size in SIZES:
            source.put("versions", Body=os.urandom(size), **HELD)
        source.put_parts("parts", [5 * MIB + 1, 133_001])
        source.delete("parts")
        eventually(lambda: cluster.admin("status")["coding"]["in_use"] == code)

        counts, problems = minio.run_import(tenant, source.option, "--verify", "--final")

        assert (problems, counts["versions_verified"]) == ([], len(SIZES) + 2)
        eventually(lambda: cluster.admin("status")["coding"]["chunks_coded"] > 0)
        cluster.admin("reprotect", tenant.name, "--yes")
        source.assert_same_in(tenant)
    shutil.rmtree(tmp_path)
