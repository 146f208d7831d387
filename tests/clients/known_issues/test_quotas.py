"""A tenant at its quota stores no more."""

from __future__ import annotations

import os
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from itertools import chain

import pytest

from cluster import MIB
from raw import connect, sign

from .lab import Bucket, Lab
from .verdicts import expect, require, within


def is_refused(bucket: Bucket) -> bool:
    return bucket.send("PUT", "probe").code == "QuotaExceeded"


def test_a_running_upload_stops_at_the_quota(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    lab.order("tenant", "quota", "acme", "--bytes", "1MiB")

    def body() -> Iterator[bytes]:
        yield bytes(8 * MIB)
        bucket.must("PUT", "quick", bytes(2 * MIB))
        require(within(15, lambda: is_refused(bucket)), "the quota was not enforced")
        for _ in range(12):
            time.sleep(1)
            yield bytes(MIB)

    headers = sign(bucket.tenant, "PUT", "/data/slow", {"Content-Length": str(20 * MIB)})
    with closing(connect(bucket.tenant)) as connection, suppress(ConnectionError):
        connection.request("PUT", "/data/slow", body(), headers)
        connection.getresponse()

    stored = bucket.send("HEAD", "slow").status == 200
    expect(not stored, "20 MiB were taken 12 s after a quota of 1 MiB was reached")


def test_running_uploads_count_together_and_only_while_they_run(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    lab.order("tenant", "quota", "acme", "--bytes", "5MiB")

    with ExitStack() as uploads:
        for name in ("one", "two"):
            headers = sign(bucket.tenant, "PUT", f"/data/{name}", {"Content-Length": str(4 * MIB)})
            connection = uploads.enter_context(closing(connect(bucket.tenant)))
            connection.request("PUT", f"/data/{name}", bytes(3 * MIB), headers)
        expect(within(20, lambda: is_refused(bucket)), "6 MiB have come under a quota of 5")

    expect(within(20, lambda: not is_refused(bucket)), "uploads that were given up still count")


def test_an_upload_counts_though_its_node_ends_right_after_it(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    lab.order("tenant", "quota", "acme", "--bytes", "10MiB")
    pid = lab.process("storage-1")["pid"]

    def body() -> Iterator[bytes]:
        yield bytes(8 * MIB)
        time.sleep(4)
        os.kill(pid, signal.SIGTERM)
        yield bytes(MIB)

    headers = sign(bucket.tenant, "PUT", "/data/slow", {"Content-Length": str(9 * MIB)})
    with closing(connect(bucket.tenant)) as connection:
        connection.request("PUT", "/data/slow", body(), headers)
        require(connection.getresponse().status == 200, "the upload failed")
    require(within(30, lambda: not lab.member("storage-1")["up"]), "the node did not stop")
    other = bucket.through("storage-2")
    other.must("PUT", "quick", bytes(2 * MIB))

    refused = within(30, lambda: is_refused(other))
    expect(
        refused,
        "11 MiB are stored under a quota of 10",
        sign=other.send("PUT", "last").status == 200,
    )


@pytest.mark.parametrize("limit", ["--objects", "--bytes"])
def test_a_completion_is_refused_at_a_quota_of_objects_alone(lab: Lab, limit: str) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    s3 = bucket.tenant.client()
    upload = s3.create_multipart_upload(Bucket="data", Key="key")["UploadId"]
    etag = bucket.must("PUT", f"key?partNumber=1&uploadId={upload}", b"x").headers["etag"]
    bucket.must("PUT", "first", b"x")
    limits = {"--objects": "1000", "--bytes": "1000", limit: "1"}
    lab.order("tenant", "quota", "acme", *chain(*limits.items()))
    require(within(20, lambda: is_refused(bucket)), "the quota was not enforced")

    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    parts = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    answer = bucket.send("POST", f"key?uploadId={upload}", parts)

    right = "QuotaExceeded" if limit == "--objects" else None
    expect(answer.code == right, f"it gets {answer.code}", sign=answer.status < 500)
