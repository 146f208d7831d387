"""Headers and signatures in every form that S3 and RFC 9110 allow."""

from __future__ import annotations

import base64
import hashlib
import hmac
import json
import os
import re
import socket
import ssl
import time
import zlib
from contextlib import closing
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING
from urllib.parse import urlsplit

import pytest

import raw
from cluster import MIB, Tenant, refused, run

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

KEY = "/data/key"
PAST, FUTURE = "Sat, 3 Sep 2022 01:02:03 GMT", "Thu, 3 Sep 2099 01:02:03 +0000"


@pytest.mark.parametrize("region", ["US", "RegionOne", "site_1", ""])
def test_any_region_and_either_date_header(tenant: Tenant, s3: S3Client, region: str) -> None:
    for headers in ({}, {"Date": "botocore sets it"}):
        signed = raw.sign(tenant, "PUT", KEY, headers, region)
        assert ("X-Amz-Date" in signed) != ("Date" in signed)
        assert raw.send(tenant, "PUT", KEY, signed, b"body").status == 200


def test_conditions_and_ranges(tenant: Tenant, s3: S3Client) -> None:
    etag = s3.put_object(Bucket="data", Key="key", Body=b"0123456789")["ETag"]
    first = {"Range": "bytes=0-0"}
    for headers, status in [
        ({"If-Modified-Since": PAST}, 200),
        ({"If-Modified-Since": FUTURE}, 304),
        ({"If-Modified-Since": "yesterday"}, 200),
        ({"If-Unmodified-Since": PAST}, 412),
        ({"If-Unmodified-Since": "0"}, 200),
        ({"If-Match": f'"other", {etag}'}, 200),
        ({"If-Match": f"W/{etag}"}, 412),
        ({"If-Match": "é"}, 412),
        ({"If-None-Match": f'"other", W/{etag}'}, 304),
        ({"Range": "BYTES=1-99999999999999999999"}, 206),
        ({"Range": "bytes=10-"}, 416),
        ({"Range": "bytes=-0"}, 416),
        ({"Range": "bytes=0-1,3-4"}, 200),
        ({"Range": "bytes=5-2"}, 200),
        ({"Range": "pages=1-2"}, 200),
        (first | {"If-Range": etag}, 206),
        (first | {"If-Range": f"W/{etag}"}, 200),
        ({"X-Amz-Server-Side-Encryption": "AES256"}, 400),
    ]:
        for method in ("GET", "HEAD"):
            assert raw.send_signed(tenant, method, KEY, headers).status == status, headers
    for headers, status in [
        ({"If-None-Match": f'"other", {etag}'}, 412),
        ({"If-Match": f'"other", {etag}'}, 501),
        ({"X-Amz-Copy-Source": "data/key", "X-Amz-Copy-Source-If-Unmodified-Since": PAST}, 412),
    ]:
        assert raw.send_signed(tenant, "PUT", KEY, headers).status == status, headers


def test_a_412_names_the_one_condition_of_its_request(tenant: Tenant, s3: S3Client) -> None:
    """s3fs tells from it that a file exists."""
    s3.put_object(Bucket="data", Key="key")
    for headers, named in [
        ({"If-None-Match": "*"}, [b"If-None-Match"]),
        ({"If-None-Match": "*", "X-Amz-Meta-What-If-Run": "1"}, [b"If-None-Match"]),
        ({"If-Match": '"other"'}, [b"If-Match"]),
        ({"If-Match": '"other"', "If-None-Match": '"another"'}, []),
    ]:
        answer = raw.send_signed(tenant, "PUT", KEY, headers)
        assert (answer.status, re.findall(b"<Condition>(.*?)<", answer.body)) == (412, named)


def test_a_write_is_refused_rather_than_done_without_its_range_or_condition(
    tenant: Tenant, s3: S3Client
) -> None:
    s3.put_object(Bucket="data", Key="key", Body=b"original")
    for method, headers, status in [
        ("PUT", {"Content-Range": "bytes 5-7/8"}, 400),
        ("PUT", {"Content-Range": "bytes 0-2/8"}, 400),
        ("PUT", {"If-Match": ""}, 400),
        ("PUT", {"X-Amz-If-Match-Size": "99"}, 501),
        ("DELETE", {"If-Match": ""}, 400),
        ("DELETE", {"X-Amz-If-Match-Size": ""}, 400),
        ("DELETE", {"X-Amz-If-Match-Last-Modified-Time": ""}, 400),
    ]:
        assert raw.send_signed(tenant, method, KEY, headers, b"new").status == status, headers
    assert s3.get_object(Bucket="data", Key="key")["Body"].read() == b"original"
    whole = {"Content-Range": "bytes 0-2/3"}
    assert raw.send_signed(tenant, "PUT", KEY, whole, b"new").status == 200


def test_metadata_that_is_not_ascii_comes_back(tenant: Tenant, s3: S3Client) -> None:
    assert raw.send_signed(tenant, "PUT", KEY, {"x-amz-meta-a": "Größe"}, b"body").status == 200
    for method in ("GET", "HEAD"):
        assert raw.send_signed(tenant, method, KEY).headers.get("x-amz-meta-a") == "Größe"


def test_an_objects_headers_come_back_as_sent(tenant: Tenant, s3: S3Client) -> None:
    for expires in (PAST, "0"):
        headers = {
            "expires": expires,
            "content-disposition": 'attachment; filename="résumé.pdf"',
            "content-type": "not a type",
            "x-amz-meta-a": "Größe",
            "x-amz-meta-b": "=?=",
            "x-amz-meta-c": "=?UTF-8?Q?a?= =?=",
        }
        assert raw.send_signed(tenant, "PUT", KEY, headers, b"body").status == 200
        for method in ("GET", "HEAD"):
            assert raw.send_signed(tenant, method, KEY).headers.items() >= headers.items()
    url = tenant.presign("get_object", Bucket="data", Key="key", ResponseContentDisposition="é x")
    assert raw.send(tenant, "GET", url).headers["content-disposition"] == "é x"


def test_metadata_may_come_in_the_query(tenant: Tenant, s3: S3Client) -> None:
    query = "x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-meta-checksum=abc"
    assert raw.send_signed(tenant, "PUT", f"{KEY}?{query}", body=b"body").status == 200
    assert s3.head_object(Bucket="data", Key="key")["Metadata"] == {"checksum": "abc"}


def test_a_retention_date_with_no_zone_is_utc(tenant: Tenant, s3: S3Client) -> None:
    lock = {
        "X-Amz-Object-Lock-Mode": "GOVERNANCE",
        "X-Amz-Object-Lock-Retain-Until-Date": "2098-01-01T00:00:00",
    }
    assert raw.send_signed(tenant, "PUT", KEY, lock).status == 200
    longer = b"<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2099-01-01T00:00:00"
    longer += b"</RetainUntilDate></Retention>"
    wrong_md5 = {"Content-MD5": "A" * 22 + "=="}
    assert (
        raw.send_signed(tenant, "PUT", f"{KEY}?retention=", wrong_md5, longer).code == "BadDigest"
    )
    assert raw.send_signed(tenant, "PUT", f"{KEY}?retention=", {}, longer).status == 200
    until = s3.get_object_retention(Bucket="data", Key="key")["Retention"]["RetainUntilDate"]
    assert until == datetime(2099, 1, 1, tzinfo=UTC)


def signed_chunks(tenant: Tenant, headers: raw.Headers, chunks: list[bytes]) -> bytes:
    """The chunks, the last empty one, and a CRC32 in a trailer."""
    scope = headers["Authorization"].split("/", 1)[1].split(",")[0]
    key, previous = f"AWS4{tenant.secret_key}".encode(), headers["Authorization"][-64:]
    for part in scope.split("/"):
        key = hmac.digest(key, part.encode(), "sha256")

    def sign(kind: str, *contents: bytes) -> str:
        hashes = [hashlib.sha256(content).hexdigest() for content in contents]
        lines = [f"AWS4-HMAC-SHA256-{kind}", headers["X-Amz-Date"], scope, previous, *hashes]
        return hmac.digest(key, "\n".join(lines).encode(), "sha256").hex()

    framed = []
    for chunk in [*chunks, b""]:
        previous = sign("PAYLOAD", b"", chunk)
        framed.append(f"{len(chunk):x};chunk-signature={previous}\r\n".encode() + chunk)
    crc32 = base64.b64encode(zlib.crc32(b"".join(chunks)).to_bytes(4))
    trailer = b"x-amz-checksum-crc32:" + crc32
    signature = f"x-amz-trailer-signature:{sign('TRAILER', trailer + b'%c' % 10)}".encode()
    return b"\r\n".join(framed) + trailer + b"\r\n" + signature + b"\r\n\r\n"


def test_signed_chunks_of_any_size_are_checked(tenant: Tenant, s3: S3Client) -> None:
    chunks = [os.urandom(9 * MIB), b"the end"]
    headers = {
        "X-Amz-Content-SHA256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER",
        "X-Amz-Decoded-Content-Length": str(sum(map(len, chunks))),
        "X-Amz-Trailer": "x-amz-checksum-crc32",
    }
    headers = raw.sign(tenant, "PUT", KEY, headers)
    body = signed_chunks(tenant, headers, chunks)
    for forged in (body.replace(b"the end", b"THE END"), body[:-68] + b"0" * 64 + body[-4:]):
        assert raw.send(tenant, "PUT", KEY, headers, forged).code == "SignatureDoesNotMatch"
    last_chunk, trailer = body.rindex(b"0;chunk-signature="), body.rindex(b"x-amz-checksum-")
    for cut, code in [
        (body[:last_chunk], "IncompleteBody"),
        (body[:last_chunk] + b"0\r\n" + body[trailer:], "SignatureDoesNotMatch"),
        (body[:trailer] + b"\r\n", "InvalidRequest"),
        (body[: body.rindex(b"x-amz-trailer-signature")] + b"\r\n", "SignatureDoesNotMatch"),
    ]:
        assert raw.send(tenant, "PUT", KEY, headers, cut).code == code
    with refused("NoSuchKey"):
        s3.get_object(Bucket="data", Key="key")
    assert raw.send(tenant, "PUT", KEY, headers, body).status == 200
    assert s3.get_object(Bucket="data", Key="key")["Body"].read() == b"".join(chunks)


def test_tls_1_2_is_for_clients_only(tenant: Tenant) -> None:
    context = ssl.create_default_context(cafile=tenant.ca)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    port = urlsplit(tenant.url).port or 0

    def handshake(port: int) -> None:
        with socket.create_connection(("127.0.0.1", port)) as plain:
            context.wrap_socket(plain, server_hostname="127.0.0.1").close()

    if tenant.cluster.tls:
        handshake(port)
    with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        handshake(port + 1)


def test_every_answer_has_an_id_and_the_log_has_each_refusal(tenant: Tenant) -> None:
    assert raw.send_signed(tenant, "GET", "/").headers["x-amz-request-id"]
    for answer in (raw.send(tenant, "GET", "/"), raw.send_signed(tenant, "GET", "/no/such")):
        request_id = answer.headers["x-amz-request-id"]
        assert f"<RequestId>{request_id}</RequestId></Error>".encode() in answer.body
        log, deadline = tenant.cluster.directory / "nodes/storage-1/keyfall.log", time.time() + 60
        while request_id not in log.read_text():
            assert time.time() < deadline
            time.sleep(0.05)


def test_blocking_customer_keys_is_accepted(s3: S3Client) -> None:
    s3.put_bucket_encryption(
        Bucket="data",
        ServerSideEncryptionConfiguration={
            "Rules": [{"BlockedEncryptionTypes": {"EncryptionType": ["SSE-C"]}}]
        },
    )
    with refused("NotImplemented"):
        s3.put_bucket_encryption(
            Bucket="data",
            ServerSideEncryptionConfiguration={
                "Rules": [{"BlockedEncryptionTypes": {"EncryptionType": ["NONE"]}}]
            },
        )


@pytest.mark.parametrize(
    ("method", "target", "body"),
    [
        ("PUT", KEY, b"replaced"),
        ("POST", "/data?delete=", b"<Delete><Object><Key>key</Key></Object></Delete>"),
    ],
)
def test_a_body_that_outlasts_its_access_key_has_no_effect(
    tenant: Tenant, s3: S3Client, method: str, target: str, body: bytes
) -> None:
    s3.put_object(Bucket="data", Key="key", Body=b"kept")
    doomed = tenant.with_new_key()
    assert raw.send_signed(doomed, "GET", KEY).status == 200
    headers = raw.sign(doomed, method, target, {"Content-Length": str(len(body))})
    with closing(raw.connect(doomed)) as connection:
        connection.request(method, target, body[:1], headers)
        tenant.cluster.admin("access-key", "revoke", tenant.name, doomed.access_key, "--yes")
        connection.send(body[1:])
        assert connection.getresponse().status == 403
    assert s3.get_object(Bucket="data", Key="key")["Body"].read() == b"kept"


def test_releasing_a_lock_is_audited(tenant: Tenant, s3: S3Client) -> None:
    free = s3.put_object(Bucket="data", Key="key")["VersionId"]
    locked = s3.put_object(
        Bucket="data",
        Key="key",
        ObjectLockLegalHoldStatus="ON",
        ObjectLockMode="GOVERNANCE",
        ObjectLockRetainUntilDate=datetime.now(UTC) + timedelta(days=1),
    )["VersionId"]
    s3.put_object_legal_hold(Bucket="data", Key="key", LegalHold={"Status": "OFF"})
    for version in (free, locked):
        s3.delete_object(
            Bucket="data", Key="key", VersionId=version, BypassGovernanceRetention=True
        )
    # An order returns once the audit has caught up.
    tenant.reprotect()
    config = tenant.cluster.directory / "admin.toml"
    lines = run(os.environ["KEYFALL"], "audit", "list", tenant.name, "--json", "--config", config)
    entries = [json.loads(line) for line in lines.splitlines()]
    assert [(e["action"], e["detail"]) for e in entries if e["actor"] == tenant.access_key] == [
        ("lift-hold", f"object version {locked}"),
        ("bypass-governance", f"object version {locked}"),
    ]
