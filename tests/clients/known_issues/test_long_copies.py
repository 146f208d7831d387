"""Copies that take so long that their 200 may be sent before they have ended."""

from __future__ import annotations

import json
import os
import select
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from http.client import HTTPResponse, IncompleteRead
from urllib.parse import urlsplit
from xml.etree import ElementTree

import pytest

import raw
from cluster import MIB

from .faults import FileFault, failing
from .lab import Bucket, Lab
from .scenes import lines
from .verdicts import expect, require, within

# With a second for each sync, its copy takes a quarter of a minute or more.
LARGE = bytes(60 * MIB)
EARLY_ANSWER_AFTER_S = 5
SOURCE = {"x-amz-copy-source": "data/source"}


def found_on_slow_disks(lab: Lab) -> tuple[Bucket, FileFault]:
    slowness = failing(lab, "sync", "*/segments/*", "stall")
    lab.plan()
    lab.up(slowness.env)
    bucket = lab.bucket("acme")
    bucket.tenant.client().create_bucket(Bucket="target")
    return bucket, slowness


def begin_copy(bucket: Bucket, target: str, headers: raw.Headers | None = None) -> HTTPResponse:
    headers = SOURCE | {"amz-sdk-invocation-id": "1", "Connection": "close"} | (headers or {})
    connection = raw.connect(bucket.tenant)
    connection.request("PUT", target, headers=raw.sign(bucket.tenant, "PUT", target, headers))
    return connection.getresponse()


@contextmanager
def watching(url: str, copies: threading.Semaphore) -> Iterator[str]:
    """Gives an address that leads to `url`, and counts the copies that pass."""

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (
                suppress(OSError),
                socket.create_connection(("127.0.0.1", urlsplit(url).port)) as node,
            ):
                other = {node: self.request, self.request: node}
                while data := (sender := select.select(other, [], [])[0][0]).recv(MIB):
                    other[sender].sendall(data)
                    if sender is not node and b"x-amz-copy-source:" in data.lower():
                        copies.release()

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_no_client_takes_a_failed_copy_for_a_move(lab: Lab) -> None:
    bucket, slowness = found_on_slow_disks(lab)
    tenant, copies = bucket.tenant, threading.Semaphore(0)
    (lab.scratch / "aws").write_text("[default]\ns3 =\n  multipart_threshold = 1GB\n")

    with watching(tenant.url, copies) as host, ThreadPoolExecutor() as pool:
        env = os.environ | {
            "AWS_ACCESS_KEY_ID": tenant.access_key,
            "AWS_SECRET_ACCESS_KEY": tenant.secret_key,
            "AWS_CONFIG_FILE": str(lab.scratch / "aws"),
            "MC_HOST_kf": f"http://{tenant.access_key}:{tenant.secret_key}@{host}",
            "RCLONE_CONFIG": os.devnull,
        }
        moves = {
            "mc": f"--config-dir {lab.scratch}/mc mv kf/data/mc kf/target/mc",
            "aws": f"--endpoint-url http://{host} s3 mv s3://data/aws s3://target/aws",
            "s3cmd": f"--config {os.devnull} --no-ssl --host {host} --host-bucket {host} "
            "mv s3://data/s3cmd s3://target/s3cmd",
            "rclone": f"--s3-provider Other --s3-env-auth --s3-endpoint http://{host} "
            "--s3-no-check-bucket moveto :s3:data/rclone :s3:target/rclone",
        }

        def move(tool: str) -> int:
            command = [tool, *moves[tool].split()]
            return subprocess.run(command, env=env, stdin=subprocess.DEVNULL).returncode

        for tool in moves:
            bucket.must("PUT", tool, LARGE)
        slowness.begin()
        exit_codes = pool.map(move, moves)
        require(all(copies.acquire(timeout=40) for _ in moves), "a tool began no copy")
        time.sleep(EARLY_ANSWER_AFTER_S + 1)
        tenant.client().delete_bucket(Bucket="target")
        slowness.end()

    for tool, exit_code in zip(moves, exit_codes, strict=True):
        expect(bucket.send("HEAD", tool).status == 200, f"{tool} deleted its source")
        expect(exit_code != 0, f"{tool} reported success")


def test_a_long_copy_is_answered_and_logged_as_it_ended(lab: Lab) -> None:
    bucket, slowness = found_on_slow_disks(lab)
    s3 = bucket.tenant.client()
    for name in ("data", "target"):
        s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
    bucket.must("PUT", "source", LARGE)
    bucket.must("PUT", "taken")
    upload = s3.create_multipart_upload(Bucket="target", Key="part")["UploadId"]
    part = f"/target/part?partNumber=1&uploadId={upload}"

    slowness.begin()
    with ThreadPoolExecutor(6) as pool:
        plain = pool.submit(raw.send_signed, bucket.tenant, "PUT", "/target/plain", SOURCE)
        hopeless = pool.submit(begin_copy, bucket, "/data/taken", {"If-None-Match": "*"})
        targets = ["/data/made", "/data/left", "/target/failed", part]
        made, left, *failed = pool.map(lambda target: begin_copy(bucket, target), targets)
        require(all(it.status == 200 for it in [made, left, *failed]), "a copy got no early answer")
        assert made.headers["x-accel-buffering"] == "no", "nginx would hold the spaces back"
        time.sleep(1)
        left.close()
        s3.delete_bucket(Bucket="target")
        slowness.end()
    expect(plain.result().status == 404, "a client that may go by the status alone got a 200")

    def logged() -> list[tuple[str, int, str | None]]:
        records = map(json.loads, lab.order("access-log", "acme", "--json").splitlines())
        copies = [it for it in records if "Copy" in it["operation"]]
        return sorted((it["key"], it["status"], it.get("version_id")) for it in copies)

    assert ElementTree.fromstring(made.read()).tag.endswith("CopyObjectResult")
    require(within(30, lambda: len(logged()) >= 6), "a copy has no record")
    assert logged() == [
        ("failed", 404, None),
        ("left", 499, None),
        ("made", 200, made.headers["x-amz-version-id"]),
        ("part", 404, None),
        ("plain", 404, None),
        ("taken", 412, None),
    ]
    assert b"PreconditionFailed" in hopeless.result().read()
    for answer in failed:
        with pytest.raises(IncompleteRead) as broken:
            answer.read()
        with pytest.raises(ElementTree.ParseError):
            ElementTree.fromstring(broken.value.partial)
        assert b"<Code>NoSuchBucket</Code>" in broken.value.partial
        assert answer.headers["x-amz-request-id"] in lab.log("storage-1")


def test_the_source_of_a_copy_that_still_runs_counts_as_read(lab: Lab) -> None:
    """It has read its source before the revocation, so no read of a chunk is audited."""
    slowness = failing(lab, "sync", "*/segments/*.seg", "hold")
    lab.plan()
    lab.up(slowness.env)
    bucket = lab.bucket("acme")
    bucket.must("PUT", "source", bytes(4 * MIB + 1))
    lab.order("sweep", "pause", "acme")
    leaked_at = datetime.now(UTC).isoformat()
    slowness.begin()
    copy = begin_copy(bucket, "/data/copy")
    require(copy.status == 200, "it got no early answer")
    # It exits 3, since the held disks cannot store the order.
    revoked = lab.attempt("reprotect", "acme", "--yes", "--no-wait", "--leaked-at", leaked_at)
    require("the fence holds" in revoked.stdout + revoked.stderr, "the key was not revoked")

    [is_read] = [row["read"] for row in lines(lab, "exposure", "acme") if row["key"] == "source"]

    expect(is_read, f"`read` is {is_read}")
    slowness.end()
    with suppress(IncompleteRead):
        copy.read()
    records = lines(lab, "access-log", "acme")
    assert sum(it.get("operation") == "CopyObject" for it in records) == 1


def test_what_a_crash_leaves_of_a_long_copys_answer_is_no_document(lab: Lab) -> None:
    """A proxy that speaks HTTP/1.0 passes it on as whole. AWS's SDK for C++ needs no element."""
    slowness = failing(lab, "sync", "*/segments/*.seg", "hold")
    lab.plan()
    lab.up(slowness.env)
    bucket = lab.bucket("acme")
    bucket.must("PUT", "source", bytes(4 * MIB + 1))
    slowness.begin()
    copy = begin_copy(bucket, "/data/copy")
    require(copy.status == 200, "it got no early answer")
    begun = copy.read1()

    lab.kill("storage-1")
    slowness.end()

    with pytest.raises(IncompleteRead) as broken:
        copy.read()
    with pytest.raises(ElementTree.ParseError, match="unclosed token"):
        ElementTree.fromstring(begun + broken.value.partial)
