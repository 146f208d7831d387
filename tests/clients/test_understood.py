"""A request is done as the client meant it, or else refused with no effect."""

from __future__ import annotations

import base64
import hashlib
import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

import pytest

import raw
from cluster import MIB, Tenant, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

KEY = "/data/key"
EVENT_HOLD = {"x-amz-object-lock-event-hold": "ON"}
WRONG_ETAG = {"If-Match": '"wrong"'}
DELETE = b"<Delete><Object><Key>key</Key></Object></Delete>"
TAGS = b"<Tag><Key>a</Key><Value>b</Value></Tag>"


def encoded(algorithm: str, body: bytes) -> str:
    return base64.b64encode(hashlib.new(algorithm, body).digest()).decode()


def upload_in_parts(s3: S3Client, key: str, bodies: dict[int, bytes], **asked: Any) -> None:
    upload: dict[str, Any] = {"Bucket": "data", "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **asked)["UploadId"]
    parts: Any = [
        {"PartNumber": n, "ETag": s3.upload_part(**upload, PartNumber=n, Body=body)["ETag"]}
        for n, body in bodies.items()
    ]
    assert len(s3.list_parts(**upload)["Parts"]) == len(bodies)
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


@pytest.mark.parametrize(
    ("line", "headers", "body"),
    [
        (f"PUT {KEY}", EVENT_HOLD, b"new"),
        (f"PUT {KEY}?x-amz-object-lock-event-hold=ON", {}, b"new"),
        (f"PUT {KEY}?x-amz-acl=public-read", {}, b"new"),
        (f"PUT {KEY}", {"x-amz-of-next-year": "1"}, b"new"),
        ("PUT /data/copy", {"x-amz-copy-source": KEY, "x-amz-checksum-crc32": "AAAAAA=="}, b""),
        ("PUT /data/copy", EVENT_HOLD | {"x-amz-copy-source": KEY}, b""),
        (f"POST {KEY}?uploads=", EVENT_HOLD, b""),
        (f"POST {KEY}?uploads=", {"If-None-Match": "*"}, b""),
        (f"POST {KEY}?uploads=", WRONG_ETAG, b""),
        (f"POST {KEY}?uploads=", {"x-amz-checksum-sha256": encoded("sha256", b"a")}, b""),
        (f"POST {KEY}?uploads=", {"Content-MD5": encoded("md5", b"a")}, b""),
        (f"PUT {KEY}", {"x-amz-checksum-algorithm": "SHA512"}, b"new"),
        ("POST /data?delete=", WRONG_ETAG, DELETE),
        ("POST /data?delete=", {"x-amz-if-match-size": "99"}, DELETE),
        ("POST /data?delete=", {}, DELETE.replace(b"</Delete>", b"<DryRun/></Delete>")),
        (f"PUT {KEY}?tagging=", WRONG_ETAG, b"<Tagging><TagSet>%s</TagSet></Tagging>" % TAGS),
        (
            f"PUT {KEY}?retention=",
            {"x-amz-bypass-governance-retention": "true"},
            b"<Retention><EventHold>ON</EventHold></Retention>",
        ),
        ("PUT /other", {"x-amz-object-ownership": "ObjectWriter"}, b""),
        (
            "PUT /other",
            {},
            b"<CreateBucketConfiguration><Location/></CreateBucketConfiguration>",
        ),
    ],
)
def test_a_write_that_asks_for_what_is_not_understood_is_refused(
    tenant: Tenant, s3: S3Client, line: str, headers: raw.Headers, body: bytes
) -> None:
    until = "2099-01-01T00:00:00Z"
    lock = {"x-amz-object-lock-mode": "GOVERNANCE", "x-amz-object-lock-retain-until-date": until}
    assert raw.send_signed(tenant, "PUT", KEY, lock, b"kept").status == 200
    views = ["/", "/data?versions=", "/data?uploads=", f"{KEY}?tagging=", f"{KEY}?retention="]
    before = [raw.send_signed(tenant, "GET", view).body for view in views]
    method, target = line.split()
    assert raw.send_signed(tenant, method, target, headers, body).code == "NotImplemented"
    assert [raw.send_signed(tenant, "GET", view).body for view in views] == before


def test_headers_that_ask_for_nothing_pass(tenant: Tenant, s3: S3Client) -> None:
    upload_in_parts(s3, "key", {1: b"body"}, Tagging="a=b")
    head = raw.send_signed(tenant, "HEAD", f"{KEY}?partNumber=1").headers
    echoed = {name: value for name, value in head.items() if name.startswith("x-amz-")}
    of_sdks = {"x-amz-api-version": "2006-03-01", "x-amz-user-agent": "any", "x-amz-acl": ""}
    copy = echoed | of_sdks | {"x-amz-copy-source": KEY}
    assert raw.send_signed(tenant, "PUT", "/data/copy", copy).status == 200
    s3.create_bucket(
        Bucket="other",
        ObjectOwnership="BucketOwnerEnforced",
        CreateBucketConfiguration={"Tags": []},
    )


def test_a_plus_in_a_copys_source_names_the_key_that_exists(tenant: Tenant, s3: S3Client) -> None:
    def copy(source: str) -> str:
        answer = raw.send_signed(tenant, "PUT", KEY, {"x-amz-copy-source": f"data/{source}"})
        return answer.code or raw.send_signed(tenant, "GET", KEY).body.decode()

    for key in ("a b", "a+b", "c++", "d e"):
        s3.put_object(Bucket="data", Key=key, Body=key.encode())
    assert [copy(it) for it in ("a%20b", "a%2Bb", "c++", "d+e")] == ["a b", "a+b", "c++", "d e"]
    assert [copy("a+b"), copy("f+g")] == ["InvalidArgument", "NoSuchKey"]
    s3.delete_object(Bucket="data", Key="a b")
    assert copy("a+b") == "a+b"


def test_what_an_uploads_requests_say_is_checked(tenant: Tenant, s3: S3Client) -> None:
    kind = {"x-amz-checksum-algorithm": "CRC32", "x-amz-checksum-type": "full_object"}
    assert raw.send_signed(tenant, "POST", f"{KEY}?uploads=", kind).status == 200
    upload = s3.list_multipart_uploads(Bucket="data")["Uploads"][0]["UploadId"]
    part = f"{KEY}?partNumber=1&uploadId={upload}"
    etag = raw.send_signed(tenant, "PUT", part, body=b"body").headers["etag"]
    for headers in ({"Content-Range": "bytes 5-7/8"}, {"x-amz-copy-source": KEY}):
        assert raw.send_signed(tenant, "PUT", part, headers, b"<a>").code == "InvalidRequest"
    listed = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    body = f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode()
    for name, value, code in [
        ("x-amz-mp-object-size", "-4", "InvalidRequest"),
        ("x-amz-checksum-type", "COMPOSITE", "BadDigest"),
        ("x-amz-checksum-type", "full_object", None),
    ]:
        answer = raw.send_signed(tenant, "POST", f"{KEY}?uploadId={upload}", {name: value}, body)
        assert answer.code == code


@pytest.mark.usefixtures("s3")
def test_mfa_delete_may_be_off_in_either_spelling(tenant: Tenant) -> None:
    for value, status in [(b"Disabled", 200), (b"Enabled", 501)]:
        inner = b"<Status>Enabled</Status><MFADelete>%s</MFADelete>" % value
        body = b"<VersioningConfiguration>%s</VersioningConfiguration>" % inner
        assert raw.send_signed(tenant, "PUT", "/data?versioning=", body=body).status == status


@pytest.mark.usefixtures("s3")
def test_racing_deletes_with_a_bypass_all_succeed(tenant: Tenant) -> None:
    until = "2099-01-01T00:00:00Z"
    lock = {"x-amz-object-lock-mode": "GOVERNANCE", "x-amz-object-lock-retain-until-date": until}

    def delete(version: str, turn: int) -> int:
        time.sleep(turn / 500)
        bypass = {"x-amz-bypass-governance-retention": "true"}
        return raw.send_signed(tenant, "DELETE", f"{KEY}?versionId={version}", bypass).status

    with ThreadPoolExecutor(8) as pool:
        for _ in range(30):
            version = raw.send_signed(tenant, "PUT", KEY, lock).headers["x-amz-version-id"]
            assert set(pool.map(delete, [version] * 8, range(8))) == {204}


@pytest.mark.usefixtures("s3")
def test_a_checksum_in_the_query_is_checked(tenant: Tenant) -> None:
    def put(meant: bytes, more: str = "") -> str | None:
        query = f"x-amz-checksum-sha256={quote(encoded('sha256', meant), safe='')}{more}"
        return raw.send_signed(tenant, "PUT", f"{KEY}?{query}", body=b"body").code

    assert [put(b"other"), put(b""), put(b"body")] == ["BadDigest", "BadDigest", None]
    assert put(b"", "&x-amz-sdk-checksum-algorithm=SHA256") is None
    assert put(b"", "&X-Amz-Sdk-Checksum-Algorithm=SHA256") is None


@pytest.mark.usefixtures("s3")
def test_content_headers_may_come_in_the_query(tenant: Tenant) -> None:
    md5 = quote(encoded("md5", b"body"), safe="")
    target = f"{KEY}?Cache-Control=no-cache&Content-MD5={md5}&Content-Type=image%2Fpng"
    assert raw.send_signed(tenant, "PUT", target, body=b"other").code == "BadDigest"
    assert raw.send_signed(tenant, "PUT", target, {"Content-Type": "a/b"}, b"body").status == 200
    kept = raw.send_signed(tenant, "HEAD", KEY).headers
    assert (kept["cache-control"], kept["content-type"]) == ("no-cache", "image/png")


@pytest.mark.usefixtures("s3")
def test_framing_with_no_decoded_length_is_not_stored(tenant: Tenant) -> None:
    framed, headers = b"4\r\nbody\r\n0\r\n\r\n", {"Content-Encoding": "gzip, aws-chunked"}
    assert raw.send_signed(tenant, "PUT", KEY, headers, framed).code == "InvalidRequest"
    assert raw.send_signed(tenant, "GET", KEY).code == "NoSuchKey"


@pytest.mark.parametrize(
    "body", [b"plain", b"4\r\nbegins as chunks do", b"cafe", bytes(2 * MIB)], ids=len
)
def test_a_plain_body_may_call_itself_chunked(tenant: Tenant, s3: S3Client, body: bytes) -> None:
    headers = {"Content-Encoding": "gzip, aws-chunked"}
    assert raw.send_signed(tenant, "PUT", KEY, headers, body).status == 200
    got = s3.get_object(Bucket="data", Key="key")
    assert (got["ContentEncoding"], got["Body"].read()) == ("gzip", body)


def test_every_listing_ignores_every_empty_parameter(tenant: Tenant, s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="key")
    upload = s3.create_multipart_upload(Bucket="data", Key="key")["UploadId"]
    empty = (
        "bucket-region=&delimiter=&encoding-type=&fetch-owner=&key-marker=&marker=&max-buckets="
        "&max-keys=&max-parts=&max-uploads=&part-number-marker=&prefix=&start-after="
        "&upload-id-marker=&version-id-marker="
    )
    listings = ("/?", "/data?", "/data?list-type=2&", "/data?versions=&", "/data?uploads=&")
    for listing in (*listings, f"{KEY}?uploadId={upload}&"):
        plain = raw.send_signed(tenant, "GET", listing[:-1])
        assert (200, raw.send_signed(tenant, "GET", listing + empty).body) == (
            plain.status,
            plain.body,
        )


def test_an_upload_id_marker_is_only_compared_as_text(s3: S3Client) -> None:
    ids = [s3.create_multipart_upload(Bucket="data", Key=key)["UploadId"] for key in "aaab"]

    def listed(**markers: Any) -> list[str]:
        page = s3.list_multipart_uploads(Bucket="data", **markers)
        return [upload["UploadId"] for upload in page["Uploads"]]

    of_a = sorted(ids[:3])
    assert listed(UploadIdMarker="no id") == [*of_a, ids[3]]
    for marker in ("!", "0", "z", of_a[1], of_a[1][:-1], of_a[1] + "x"):
        later = [upload for upload in of_a if upload > marker]
        assert listed(KeyMarker="a", UploadIdMarker=marker) == [*later, ids[3]]


@pytest.mark.parametrize("mark", [b"", b"\xef\xbb\xbf"])
def test_xml_may_refer_to_any_character(tenant: Tenant, s3: S3Client, mark: bytes) -> None:
    for key in ("\U0001f511 & \U00020bb7", "plain"):
        s3.put_object(Bucket="data", Key=key)
    keys = (b"&#x1F511; &amp; &#134071;", b"plain")
    body = b"<Delete>%s</Delete>" % b"".join(b"<Object><Key>%s</Key></Object>" % k for k in keys)
    body = mark + body
    md5 = {"Content-MD5": encoded("md5", body)}
    assert raw.send_signed(tenant, "POST", "/data?delete=", md5, body).status == 200
    assert s3.list_objects_v2(Bucket="data")["KeyCount"] == 0


def test_a_list_of_more_parts_than_can_exist_is_not_parsed(tenant: Tenant, s3: S3Client) -> None:
    upload = s3.create_multipart_upload(Bucket="data", Key="key")["UploadId"]
    body = b"<CompleteMultipartUpload>%s</CompleteMultipartUpload>" % (b"<Part/>" * 20_001)
    answer = raw.send_signed(tenant, "POST", f"{KEY}?uploadId={upload}", body=body)
    assert answer.code == "MalformedXML"


def test_an_object_of_a_forms_type_can_be_uploaded_in_parts(s3: S3Client) -> None:
    upload_in_parts(s3, "key", {1: b"body"}, ContentType="multipart/form-data")
    assert s3.head_object(Bucket="data", Key="key")["ContentType"] == "multipart/form-data"


def test_a_key_that_xml_cannot_hold_can_be_uploaded_in_parts(s3: S3Client) -> None:
    upload_in_parts(s3, "a\x1bb", {1: b"body"})
    assert s3.get_object(Bucket="data", Key="a\x1bb")["Body"].read() == b"body"
    assert s3.delete_objects(Bucket="data", Delete={"Objects": [{"Key": "a\x1bb"}]})["Deleted"]


@pytest.mark.parametrize("character", ["\x01", "\x0c", "\uffff"])
def test_a_delete_may_refer_to_a_character_that_xml_lacks(
    tenant: Tenant, s3: S3Client, character: str
) -> None:
    for key in (character, f"a{character}", "a"):
        s3.put_object(Bucket="data", Key=key)
    keys = [b"%s&#%d;" % (start, ord(character)) for start in (b"", b"a")]
    body = b"<Delete>%s</Delete>" % b"".join(b"<Object><Key>%s</Key></Object>" % k for k in keys)
    md5 = {"Content-MD5": encoded("md5", body)}
    assert raw.send_signed(tenant, "POST", "/data?delete=", md5, body).status == 200
    assert [entry["Key"] for entry in s3.list_objects_v2(Bucket="data")["Contents"]] == ["a"]


def test_a_prefix_that_xml_cannot_hold_can_be_listed(s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="a\uffffb")
    assert s3.list_objects(Bucket="data", Prefix="a\uffff")["Contents"][0]["Key"] == "a\uffffb"


def test_a_tag_that_xml_cannot_hold_is_refused(s3: S3Client) -> None:
    with refused("InvalidTag"):
        s3.put_object(Bucket="data", Key="key", Tagging="a=" + quote("\uffff"))


def test_each_checksum_that_a_completion_lists_is_checked(s3: S3Client) -> None:
    upload: dict[str, Any] = {"Bucket": "data", "Key": "key"}
    started = s3.create_multipart_upload(**upload, ChecksumAlgorithm="SHA256")
    upload["UploadId"] = started["UploadId"]
    sent = s3.upload_part(**upload, PartNumber=1, Body=b"body", ChecksumAlgorithm="SHA256")

    def complete(**checksums: str) -> None:
        part: Any = {"PartNumber": 1, "ETag": sent["ETag"]} | checksums
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})

    with refused("InvalidPart"):
        complete(ChecksumSHA256=sent["ChecksumSHA256"], ChecksumSHA1=encoded("sha1", b"other"))
    complete(ChecksumSHA256=sent["ChecksumSHA256"])


def test_an_upload_begun_with_no_algorithm_takes_that_of_its_parts(s3: S3Client) -> None:
    upload: dict[str, Any] = {"Bucket": "data", "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    sent = s3.upload_part(**upload, PartNumber=1, Body=b"body", ChecksumAlgorithm="CRC32")
    upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": sent["ETag"]}]}
    with refused("InvalidRequest"):
        s3.complete_multipart_upload(**upload, ChecksumCRC32C="AAAAAA==")
    with refused("BadDigest"):
        s3.complete_multipart_upload(**upload, ChecksumCRC64NVME="AAAAAAAAAAA=")
    assert s3.complete_multipart_upload(**upload)["ChecksumCRC32"] == sent["ChecksumCRC32"]
    # A repeat is judged like the first.
    s3.complete_multipart_upload(**upload, ChecksumCRC32=sent["ChecksumCRC32"], MpuObjectSize=4)
    with refused("BadDigest"):
        s3.complete_multipart_upload(**upload, ChecksumCRC32="AAAAAA==")
    with refused("InvalidRequest"):
        s3.complete_multipart_upload(**upload, MpuObjectSize=5)


def test_an_empty_version_in_a_list_of_deletes_names_none(tenant: Tenant, s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="key")
    body = DELETE.replace(b"</Key>", b"</Key><VersionId/>")
    assert b"<Deleted>" in raw.send_signed(tenant, "POST", "/data?delete=", body=body).body
    assert raw.send_signed(tenant, "GET", KEY).code == "NoSuchKey"


def test_a_part_is_read_by_the_number_that_the_attributes_give(s3: S3Client) -> None:
    bodies = {2: os.urandom(5 * MIB), 7: b"the end"}
    upload_in_parts(s3, "key", bodies)
    marker = 0
    for body in bodies.values():
        page = s3.get_object_attributes(
            Bucket="data",
            Key="key",
            ObjectAttributes=["ObjectParts"],
            MaxParts=1,
            PartNumberMarker=marker,
        )["ObjectParts"]
        number, marker = page["Parts"][0]["PartNumber"], page["NextPartNumberMarker"]
        assert s3.get_object(Bucket="data", Key="key", PartNumber=number)["Body"].read() == body


def test_a_download_is_not_resumed_by_a_date(tenant: Tenant, s3: S3Client) -> None:
    """The version that the client has begun may be an earlier one of the same second."""
    s3.put_object(Bucket="data", Key="key", Body=b"whole")
    date = raw.send_signed(tenant, "HEAD", KEY).headers["last-modified"]
    rest = raw.send_signed(tenant, "GET", KEY, {"Range": "bytes=2-", "If-Range": date})
    assert (rest.status, rest.body) == (200, b"whole")


def test_listings_give_the_date_that_a_read_gives(s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="a")
    copied = s3.copy_object(Bucket="data", Key="b", CopySource="data/a")["CopyObjectResult"]
    dates = [s3.head_object(Bucket="data", Key=key)["LastModified"] for key in "ab"]
    assert copied["LastModified"] == dates[1]
    assert [it["LastModified"] for it in s3.list_objects_v2(Bucket="data")["Contents"]] == dates
    versions = s3.list_object_versions(Bucket="data")["Versions"]
    assert [it["LastModified"] for it in versions] == dates


def test_a_download_ends_with_its_access_key(tenant: Tenant, s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="key", Body=bytes(48 * MIB))
    doomed = tenant.with_new_key("--read-only")
    with closing(raw.connect(doomed)) as connection:
        connection.request("GET", KEY, headers=raw.sign(doomed, "GET", KEY))
        response = connection.getresponse()
        assert response.status == 200
        tenant.cluster.admin("access-key", "revoke", tenant.name, doomed.access_key, "--yes")
        # The node resets the connection if it still has bytes that it has not sent.
        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            response.read()


def test_conditions_bind_a_read_of_attributes(tenant: Tenant, s3: S3Client) -> None:
    etag = s3.put_object(Bucket="data", Key="key")["ETag"]

    def status(condition: raw.Headers) -> int:
        headers = {"x-amz-object-attributes": "ObjectSize"} | condition
        return raw.send_signed(tenant, "GET", f"{KEY}?attributes", headers).status

    conditions = [WRONG_ETAG, {"If-None-Match": etag}, {"If-Match": etag}]
    assert list(map(status, conditions)) == [412, 304, 200]


def test_a_weak_etag_in_a_list_of_deletes_matches_nothing(s3: S3Client) -> None:
    weak = "W/" + s3.put_object(Bucket="data", Key="key")["ETag"]
    answer = s3.delete_objects(Bucket="data", Delete={"Objects": [{"Key": "key", "ETag": weak}]})
    assert [error["Code"] for error in answer.get("Errors", [])] == ["PreconditionFailed"]


def test_a_tag_that_is_not_utf_8_is_refused(s3: S3Client) -> None:
    for tags in ("name=M%FCller", "rate=50%de"):
        with refused("InvalidTag"):
            s3.put_object(Bucket="data", Key="key", Tagging=tags)


def test_a_write_takes_every_header_that_a_head_gives(tenant: Tenant, s3: S3Client) -> None:
    rule: Any = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 9}}
    s3.put_bucket_lifecycle_configuration(Bucket="data", LifecycleConfiguration={"Rules": [rule]})
    s3.put_object(Bucket="data", Key="key", Tagging="a=b", ObjectLockLegalHoldStatus="ON")
    given = raw.send_signed(tenant, "HEAD", KEY).headers
    echo = {name: value for name, value in given.items() if name.startswith("x-amz-")}
    assert "x-amz-expiration" in echo
    for method, target, source in [
        ("PUT", "/data/put", {}),
        ("PUT", "/data/copy", {"x-amz-copy-source": KEY}),
        ("POST", "/data/parts?uploads", {}),
    ]:
        assert raw.send_signed(tenant, method, target, echo | source).status == 200


def test_too_many_headers_are_refused_under_a_request_id(tenant: Tenant) -> None:
    answer = raw.send_signed(tenant, "GET", "/", {f"x-{n}": "v" for n in range(101)})
    assert (answer.status, answer.code) == (431, "RequestHeaderSectionTooLarge")
    assert answer.headers["x-amz-request-id"]


def test_a_completion_may_have_the_root_that_older_sdks_give_it(
    tenant: Tenant, s3: S3Client
) -> None:
    upload = s3.create_multipart_upload(Bucket="data", Key="key")["UploadId"]
    part = s3.upload_part(Bucket="data", Key="key", UploadId=upload, PartNumber=1, Body=b"body")
    document = (
        '<CompletedMultipartUpload xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Part>'
        f"<PartNumber>1</PartNumber><ETag>{part['ETag']}</ETag></Part></CompletedMultipartUpload>\n"
    ).encode()
    digest = {"Content-MD5": encoded("md5", document)}
    assert (
        raw.send_signed(tenant, "POST", f"{KEY}?uploadId={upload}", digest, document).status == 200
    )
    assert raw.send_signed(tenant, "GET", KEY).body == b"body"


def test_a_refused_range_gives_the_size_as_the_crt_client_needs_it(
    tenant: Tenant, s3: S3Client
) -> None:
    s3.put_object(Bucket="data", Key="key", Body=b"")
    answer = raw.send_signed(tenant, "GET", KEY, {"Range": "bytes=0-8388607"})
    assert answer.status == 416
    assert b"<ActualObjectSize>0</ActualObjectSize>" in answer.body


def test_a_signed_header_that_a_proxy_dropped_is_named(tenant: Tenant, s3: S3Client) -> None:
    headers = raw.sign(tenant, "PUT", KEY, {"x-amz-meta-case_id": "7"})
    del headers["x-amz-meta-case_id"]
    answer = raw.send(tenant, "PUT", KEY, headers)
    assert answer.code == "SignatureDoesNotMatch"
    assert b"x-amz-meta-case_id did not arrive" in answer.body
