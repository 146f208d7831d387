"""S3 requests that are misjudged."""

from __future__ import annotations

from .lab import Lab
from .verdicts import expect, open_bug, require

BODY = b"123456789"
ITS_CRC64NVME = "rosUhgp5mIg="


@open_bug("upload-part-ignores-content-range")
def test_a_part_with_a_partial_content_range_is_refused(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    upload = bucket.tenant.client().create_multipart_upload(Bucket="data", Key="key")["UploadId"]
    part = f"key?partNumber=1&uploadId={upload}"

    answer = bucket.send("PUT", part, BODY, {"Content-Range": "bytes 100-108/1000"})

    expect(answer.status != 200, "a piece was stored as the whole part")


@open_bug("right-checksum-of-other-algorithm-refused")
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

    answer = bucket.send("POST", f"key?uploadId={upload}", parts, claim)

    expect(answer.code is None, f"it gets {answer.code}", sign=answer.status < 500)


@open_bug("no-request-id-past-1000-headers")
def test_a_refusal_of_over_1000_headers_has_a_request_id(lab: Lab) -> None:
    lab.found()

    answer = lab.bucket("acme").send("GET", headers={f"x-{n}": "v" for n in range(1001)})

    require(answer.status == 431, f"it got {answer.status}")
    expect("x-amz-request-id" in answer.headers, "the 431 has no request id")
