"""S3 requests that are misjudged."""

from __future__ import annotations

import re
import time
from contextlib import ExitStack, closing, suppress
from http.client import IncompleteRead

import raw

from .faults import fix_receive_buffers
from .lab import Bucket, Lab
from .verdicts import expect, open_bug, require, within

BODY = b"123456789"
ITS_CRC64NVME = "rosUhgp5mIg="


def expect_a_slow_download_to_end(bucket: Bucket) -> None:
    body, got = bytes(8 << 20), b""
    bucket.must("PUT", "key", body)

    with closing(raw.connect(bucket.tenant)) as connection, suppress(IncompleteRead, OSError):
        connection.request("GET", "/data/key", headers=raw.sign(bucket.tenant, "GET", "/data/key"))
        response = connection.getresponse()
        for _ in range(60):
            got += response.read(3072)
            time.sleep(1)
        got += response.read()

    expect(got == body, "the download was cut", sign=got)


def test_a_download_at_3_kib_a_second_is_not_cut(lab: Lab) -> None:
    lab.found()

    expect_a_slow_download_to_end(lab.bucket("acme"))


@open_bug("very-slow-download-is-cut")
def test_a_download_at_3_kib_a_second_is_not_cut_on_a_crowded_node(lab: Lab) -> None:
    lab.plan()
    config = lab.config("storage-1")
    config.write_text(re.sub(r"connections = \d+", "connections = 32", config.read_text()))
    lab.up()
    bucket = lab.bucket("acme")

    with ExitStack() as crowd:
        for _ in range(20):
            connection = crowd.enter_context(closing(raw.connect(bucket.tenant)))
            connection.request("HEAD", "/data", headers=raw.sign(bucket.tenant, "HEAD", "/data"))
            connection.getresponse().read()
        # Linux opens a shut window once a 16th of the buffer is free, which takes this reader 43 s.
        fix_receive_buffers(2 << 20)
        expect_a_slow_download_to_end(bucket)


def test_a_right_crc64nvme_completes_an_upload_of_crc32_parts(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    s3 = bucket.tenant.client()
    upload = s3.create_multipart_upload(Bucket="data", Key="key")["UploadId"]
    etag = s3.upload_part(
        Bucket="data",
        Key="key",
        UploadId=upload,
        PartNumber=1,
        Body=BODY,
        ChecksumAlgorithm="CRC32",
    )["ETag"]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    parts = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    claim = {"x-amz-checksum-crc64nvme": ITS_CRC64NVME}
    bucket.must("PUT", "whole", BODY, claim)

    wrong = {"x-amz-checksum-crc64nvme": "AAAAAAAAAAA="}
    assert bucket.send("POST", f"key?uploadId={upload}", parts, wrong).code == "BadDigest"
    answer = bucket.send("POST", f"key?uploadId={upload}", parts, claim)

    expect(answer.code is None, f"it gets {answer.code}", sign=answer.status < 500)


def test_a_refusal_of_over_1000_headers_has_a_request_id(lab: Lab) -> None:
    lab.found()

    answer = lab.bucket("acme").send("GET", headers={f"x-{n}": "v" for n in range(1001)})

    require(answer.status == 431, f"it got {answer.status}")
    expect("x-amz-request-id" in answer.headers, "the 431 has no request id")
    assert within(10, lambda: answer.headers["x-amz-request-id"] in lab.log("storage-1"))


def test_only_the_refusal_of_an_unparsed_request_is_amended(lab: Lab) -> None:
    lab.found()
    bucket, lookalike = lab.bucket("acme"), b"HTTP/1.1 400 Bad Request\r\n\r\n"
    bucket.must("PUT", "key", lookalike)
    headers = raw.sign(bucket.tenant, "GET", "/data/key")

    with closing(raw.connect(bucket.tenant)) as connection:
        connection.request("GET", "/data/key", headers=headers)
        assert connection.getresponse().read() == lookalike
        connection.request("GET", "/data/key", headers={"no token": "v"})
        refusal = connection.getresponse()

    expect("x-amz-request-id" in refusal.headers, "it has no id", sign=refusal.status == 400)
