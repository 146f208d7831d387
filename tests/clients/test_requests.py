"""Unusual requests work, and bad ones are refused and leave nothing behind."""

from __future__ import annotations

import base64
import hashlib
import os
import zlib
from contextlib import closing
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any
from xml.etree import ElementTree

import pytest

import raw
from cluster import MIB, Tenant, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client


def encoded(digest: bytes) -> str:
    return base64.b64encode(digest).decode()


def crc32(body: bytes) -> str:
    return encoded(zlib.crc32(body).to_bytes(4))


def in_one_chunk(body: bytes, checksum: str) -> bytes:
    trailer = f"x-amz-checksum-crc32:{checksum}\r\n" if checksum else ""
    return b"%x\r\n%s\r\n0\r\n%s\r\n" % (len(body), body, trailer.encode())


def streaming(size: int, form: str = "STREAMING-UNSIGNED-PAYLOAD-TRAILER") -> raw.Headers:
    return {
        "X-Amz-Content-SHA256": form,
        "Content-Encoding": "aws-chunked",
        "X-Amz-Trailer": "x-amz-checksum-crc32",
        "X-Amz-Decoded-Content-Length": str(size),
    }


WRONG_MD5 = {"Content-MD5": encoded(hashlib.md5(b"other").digest())}
WRONG_SHA256 = {"X-Amz-Content-SHA256": hashlib.sha256(b"other").hexdigest()}
SIGNED_CHUNKS = streaming(4, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER")
UNANNOUNCED_CHUNKS = {"Content-Encoding": "aws-chunked", "X-Amz-Decoded-Content-Length": "4"}
UNANNOUNCED_TRAILER = {name: it for name, it in streaming(4).items() if name != "X-Amz-Trailer"}
MD5_TRAILER = streaming(4) | {"X-Amz-Trailer": "content-md5"}
CHUNK_SIGNATURE = b";chunk-signature=" + b"0" * 64 + b"\r\n"
DELETE_KEPT = b"<Delete><Object><Key>kept</Key></Object></Delete>"
LONG_AGO = "Sat, 01 Jan 2000 00:00:00 GMT"
NEW = "PUT /data/new"

REFUSALS: list[tuple[str, str, raw.Headers, bytes]] = [
    ("BadDigest", NEW, WRONG_MD5, b"body"),
    ("BadDigest", NEW, {"x-amz-checksum-crc32": crc32(b"other")}, b"body"),
    ("BadDigest", NEW, streaming(4), in_one_chunk(b"body", crc32(b"other"))),
    ("BadDigest", "POST /data?delete", WRONG_MD5, DELETE_KEPT),
    ("XAmzContentSHA256Mismatch", NEW, WRONG_SHA256, b"body"),
    ("XAmzContentSHA256Mismatch", "POST /data?delete", WRONG_SHA256, DELETE_KEPT),
    ("InvalidRequest", NEW, streaming(4), in_one_chunk(b"body", "")),
    ("InvalidRequest", NEW, UNANNOUNCED_CHUNKS, in_one_chunk(b"body", "")),
    ("IncompleteBody", NEW, streaming(5), in_one_chunk(b"body", crc32(b"body"))),
    ("IncompleteBody", NEW, streaming(3), in_one_chunk(b"body", crc32(b"bod"))),
    ("SignatureDoesNotMatch", NEW, SIGNED_CHUNKS, b"4" + CHUNK_SIGNATURE + b"body\r\n"),
    # Past a limit. The announced bytes never come, so a server that waited for them would hang.
    ("EntityTooLarge", NEW, {"Content-Length": str((5 << 30) + 1)}, b""),
    ("MaxMessageLengthExceeded", "POST /data?delete", {"Content-Length": str(5 * MIB)}, b""),
    (
        "IncompleteBody",
        NEW,
        SIGNED_CHUNKS | {"Content-Length": "9999"},
        b"200000" + CHUNK_SIGNATURE,
    ),
    ("InvalidBucketName", "PUT /dot.-dash", {}, b""),
    ("KeyTooLongError", "PUT /data/" + "k" * 1025, {}, b""),
    ("MetadataTooLarge", NEW, {"x-amz-meta-long": "v" * 8192}, b""),
    ("RequestHeaderSectionTooLarge", NEW, {"x-padding": "v" * 33_000}, b""),
    ("InvalidArgument", f"{NEW}?partNumber=10001&uploadId={'0' * 32}", {}, b""),
    ("MalformedXML", "POST /data?delete", {}, b"<Delete>" * 50_000),
    ("PreconditionFailed", "PUT /data/kept", {"If-None-Match": '"*"'}, b"other"),
    # What Keyfall lacks.
    ("NotImplemented", NEW, UNANNOUNCED_TRAILER, in_one_chunk(b"body", crc32(b"other"))),
    ("NotImplemented", NEW, MD5_TRAILER, b"4\r\nbody\r\n0\r\ncontent-md5:AAAA\r\n\r\n"),
    ("NotImplemented", "PUT /data/kept", {"If-Unmodified-Since": LONG_AGO}, b"other"),
    ("NotImplemented", "DELETE /data/kept", {"If-Unmodified-Since": LONG_AGO}, b""),
    ("NotImplemented", "DELETE /data/kept", {"If-None-Match": "*"}, b""),
    ("NotImplemented", "POST /data?delete", {}, DELETE_KEPT.replace(b"kept", b"kept<![CDATA[2]]>")),
    ("NotImplemented", NEW, {"x-amz-acl": "public-read"}, b""),
    ("NotImplemented", NEW, {"x-amz-grant-read": "id=someone"}, b""),
    ("NotImplemented", NEW, {"x-amz-server-side-encryption-customer-algorithm": "AES256"}, b""),
    ("NotImplemented", NEW, {"x-amz-checksum-xxhash3": "AAAAAAAAAAA="}, b""),
    ("NotImplemented", "POST /data", {"Content-Type": "multipart/form-data; boundary=b"}, b"--b"),
    ("NotImplemented", "PUT /data?policy", {}, b"{}"),
    ("NotImplemented", "GET /data?unheard-of", {}, b""),
    ("NotImplemented", "DELETE /data/kept?retention", {}, b""),
    ("NotImplemented", "PUT /data/kept?uploadId=1", {}, b"part"),
]


def test_bad_requests_are_refused_and_change_nothing(tenant: Tenant, s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="kept", Body=b"kept")
    before = s3.list_object_versions(Bucket="data")["Versions"]
    for code, request, headers, body in REFUSALS:
        method, target = request.split()
        answer = raw.send_signed(tenant, method, target, headers, body)
        assert answer.code == code, f"{request[:40]} with {list(headers)}: {answer}"
    after = s3.list_object_versions(Bucket="data")
    assert after["Versions"] == before
    assert "DeleteMarkers" not in after


def test_unsigned_and_version_2_requests_are_refused(tenant: Tenant, s3: S3Client) -> None:
    assert raw.send(tenant, "GET", "/data").code == "AccessDenied"
    version_2 = s3.generate_presigned_url("list_objects", {"Bucket": "data"})
    assert b"signature_version=" in raw.send(tenant, "GET", version_2).body


def test_a_malformed_date_fails_only_its_request(tenant: Tenant, s3: S3Client) -> None:
    with closing(raw.connect(tenant)) as connection:
        headers = raw.sign(tenant, "GET", "/data")
        connection.request("GET", "/data", b"", headers | {"X-Amz-Date": "!0270105T000000Z"})
        response = connection.getresponse()
        assert raw.Answer(response.status, response.read()).code == "AccessDenied"
        connection.request("GET", "/data", b"", headers)
        assert connection.getresponse().status == 200
    assert s3.list_objects_v2(Bucket="data")["KeyCount"] == 0


def test_a_large_body_may_come_as_one_unsigned_chunk(tenant: Tenant, s3: S3Client) -> None:
    body = os.urandom(20 * MIB)
    framed = in_one_chunk(body, crc32(body))
    assert raw.send_signed(tenant, "PUT", "/data/a", streaming(len(body)), framed).status == 200
    answer = s3.get_object(Bucket="data", Key="a")
    assert answer["ChecksumCRC32"] == crc32(body)
    assert "ContentEncoding" not in answer
    assert answer["Body"].read() == body
    assert "ChecksumCRC32" not in s3.get_object(Bucket="data", Key="a", Range="bytes=1-2")


def test_an_upload_that_breaks_off_makes_no_object(tenant: Tenant, s3: S3Client) -> None:
    connection = raw.connect(tenant)
    headers = raw.sign(tenant, "PUT", "/data/a", {"Content-Length": str(8 * MIB)})
    connection.request("PUT", "/data/a", os.urandom(5 * MIB), headers)
    connection.close()
    tenant.reprotect()
    with refused("NoSuchKey"):
        s3.get_object(Bucket="data", Key="a")


@pytest.mark.usefixtures("s3")
def test_an_empty_upload_gets_its_100_continue(tenant: Tenant) -> None:
    """The AWS CLI would otherwise take this answer's status for that of its next upload."""
    with closing(raw.connect(tenant)) as connection:
        headers = raw.sign(tenant, "PUT", "/data/a") | {"Expect": "100-continue"}
        for _ in range(2):
            connection.request("PUT", "/data/a", b"", headers)
            with connection.sock.makefile("rb", buffering=0) as unread:
                assert unread.readline() + unread.readline() == b"HTTP/1.1 100 Continue\r\n\r\n"
            response = connection.getresponse()
            assert (response.status, response.read()) == (200, b"")


def test_a_carriage_return_in_a_key_survives_an_xml_parser(tenant: Tenant, s3: S3Client) -> None:
    key, body = "Icon\r", b"<?xml\r\n"
    s3.put_object(Bucket="data", Key=key, Body=body)
    for _ in range(2):
        assert s3.get_object(Bucket="data", Key=key)["Body"].read() == body
    # boto3 would ask for keys in URL encoding, which most other SDKs do not.
    for listing in ["/data", "/data?list-type=2", "/data?versions"]:
        page = ElementTree.fromstring(raw.send_signed(tenant, "GET", listing).body)
        assert page.findtext(".//{*}Key") == key
    assert s3.create_multipart_upload(Bucket="data", Key=key)["Key"] == key
    deleted = s3.delete_objects(Bucket="data", Delete={"Objects": [{"Key": key}]})["Deleted"]
    assert [each["Key"] for each in deleted] == [key]


def test_a_completion_may_be_repeated_but_not_with_other_parts(s3: S3Client) -> None:
    upload: dict[str, Any] = {"Bucket": "data", "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etags = {n: s3.upload_part(**upload, PartNumber=n, Body=b"%d" % n)["ETag"] for n in (1, 2)}

    def complete(number: int) -> str:
        parts: Any = {"Parts": [{"PartNumber": number, "ETag": etags[number]}]}
        return s3.complete_multipart_upload(**upload, MultipartUpload=parts)["VersionId"]

    assert complete(1) == complete(1)
    with refused("NoSuchUpload"):
        complete(2)


def test_retention_may_last_until_the_end_of_the_calendar(s3: S3Client) -> None:
    end = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
    s3.put_object(
        Bucket="data", Key="a", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=end
    )
    assert s3.head_object(Bucket="data", Key="a")["ObjectLockRetainUntilDate"] == end


def test_a_bucket_can_be_named_by_its_host(tenant: Tenant, s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="folder/a", Body=b"found")
    for host in ("data.localhost", "data.localhost.", "data.localhost.:9000"):
        assert raw.send_signed(tenant, "GET", "/folder/a", {"Host": host}).body == b"found", host


@pytest.mark.parametrize(
    "asked", [{}, {"ServerSideEncryption": "aws:kms", "SSEKMSKeyId": "alias/any"}]
)
def test_encryption_is_reported_as_it_was_asked_for(s3: S3Client, asked: dict[str, Any]) -> None:
    expected = {"ServerSideEncryption": "AES256"} | asked
    assert expected.items() <= s3.put_object(Bucket="data", Key="a", **asked).items()
    assert expected.items() <= s3.head_object(Bucket="data", Key="a").items()


def test_a_304_has_the_headers_that_its_url_asks_for(tenant: Tenant, s3: S3Client) -> None:
    """A browser takes them into its cache, and would then show an attachment as a page."""
    own: Any = {"CacheControl": "max-age=9999", "ContentDisposition": "inline"}
    etag = s3.put_object(Bucket="data", Key="a", Body=b"a", **own)["ETag"]
    asked = {"ResponseCacheControl": "no-cache", "ResponseContentDisposition": "attachment"}
    url = tenant.presign("get_object", Bucket="data", Key="a", **asked)
    answer = raw.send(tenant, "GET", url, {"If-None-Match": etag})
    found = [answer.headers.get(name) for name in ("cache-control", "content-disposition")]
    assert (answer.status, found) == (304, ["no-cache", "attachment"])
