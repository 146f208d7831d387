"""Requests that take long, or carry much."""

from __future__ import annotations

import os
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import TYPE_CHECKING, Any
from urllib.parse import urlsplit

import pytest
from botocore.config import Config

import raw
from cluster import MIB, Tenant, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client


def test_the_refusal_of_an_upload_arrives_however_long_its_body_takes(tenant: Tenant) -> None:
    headers = raw.sign(tenant, "PUT", "/missing/key", {"Content-Length": str(16 * MIB)})
    with closing(raw.connect(tenant)) as connection:
        connection.request("PUT", "/missing/key", headers=headers)
        for _ in range(16):
            connection.send(bytes(MIB))
            time.sleep(0.2)
        assert b"NoSuchBucket" in connection.getresponse().read()


def test_tls_1_2_gets_a_cipher_that_carries_any_amount_if_it_has_one(tenant: Tenant) -> None:
    if not tenant.cluster.tls:
        pytest.skip("it is about HTTPS")

    def chosen_among(ciphers: str) -> str:
        trust = ssl.create_default_context(cafile=tenant.ca)
        trust.maximum_version = ssl.TLSVersion.TLSv1_2
        trust.set_ciphers(ciphers)
        plain = socket.create_connection(("127.0.0.1", urlsplit(tenant.url).port))
        with trust.wrap_socket(plain, server_hostname="127.0.0.1") as connection:
            return str(connection.cipher())

    assert "CHACHA20" in chosen_among("AESGCM:CHACHA20")
    assert "GCM" in chosen_among("AESGCM")


def slow_down_other_storage_nodes(tenant: Tenant, seconds: int) -> None:
    nodes = tenant.cluster.nodes()
    pids = [node["pid"] for node in nodes if node.get("s3_url") not in (None, tenant.url)]
    end = time.time() + seconds
    while time.time() < end:
        for order, pause in ((signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.005)):
            for pid in pids:
                os.kill(pid, order)
            time.sleep(pause)


def test_a_copy_outlasts_the_clients_read_timeout(tenant: Tenant, s3: S3Client) -> None:
    if tenant.cluster.tls:
        pytest.skip("once is enough")
    etag = s3.put_object(Bucket="data", Key="source", Body=bytes(150 * MIB))["ETag"]
    s3.put_object(Bucket="data", Key="taken")
    upload = s3.create_multipart_upload(Bucket="data", Key="parts")["UploadId"]
    hasty = tenant.client(config=Config(read_timeout=12, retries={"total_max_attempts": 1}))
    common: dict[str, Any] = {"Bucket": "data", "CopySource": "data/source"}

    with ThreadPoolExecutor() as pool:
        whole = pool.submit(hasty.copy_object, Key="copy", **common)
        part = pool.submit(
            hasty.upload_part_copy, Key="parts", UploadId=upload, PartNumber=1, **common
        )
        failing = pool.submit(hasty.copy_object, Key="taken", IfNoneMatch="*", **common)
        slow_down_other_storage_nodes(tenant, seconds=14)

    assert whole.result()["CopyObjectResult"]["ETag"] == etag
    assert part.result()["CopyPartResult"]["ETag"] == etag
    with refused("PreconditionFailed"):
        failing.result()
    version = whole.result()["VersionId"]
    newer = s3.put_object(Bucket="data", Key="copy")["VersionId"]
    listed = s3.list_object_versions(Bucket="data", Prefix="copy")["Versions"]
    assert [entry["VersionId"] for entry in listed] == [newer, version]
    assert s3.head_object(Bucket="data", Key="copy", VersionId=version)["ETag"] == etag
