"""Rare but valid S3 requests."""

from __future__ import annotations

import hashlib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPResponse

import pytest
from botocore.auth import SigV4Auth, SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

import raw
from cluster import MIB

from .faults import failing
from .lab import Bucket, Lab
from .scenes import acme, as_importer, as_undeleted
from .verdicts import expect, require

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


@contextmanager
def long_copy(
    lab: Lab, headers: raw.Headers, *, versioned: bool = False
) -> Iterator[tuple[Bucket, HTTPResponse]]:
    """A copy to `target` has got its early 200, and cannot commit until the block ends."""
    hold = failing(lab, "sync", "*/segments/*.seg", "hold")
    lab.plan()
    lab.up(hold.env)
    bucket = lab.bucket("acme", locked=versioned)
    bucket.must("PUT", "source", bytes(8 * MIB))
    hold.begin()
    headers = {"x-amz-copy-source": "data/source", "Connection": "close"} | headers
    headers["amz-sdk-invocation-id"] = "1"
    with closing(raw.connect(bucket.tenant)) as connection:
        signed = raw.sign(bucket.tenant, "PUT", "/data/target", headers)
        connection.request("PUT", "/data/target", headers=signed)
        answer = connection.getresponse()
    require(answer.status == 200, f"the copy got {answer.status}")
    yield bucket, answer
    hold.end()


def test_an_imported_version_with_a_plus_in_its_id_can_be_copied(lab: Lab) -> None:
    bucket, version = acme(lab, locked=True), "3sL4kqtJlcpXroDTDmJ+rmSpXd3dIbrHY"
    origin = {"version-id": version, "modified": "1700000000000"}
    as_importer(bucket).must("PUT", "key", b"old", as_undeleted(origin))

    copy = bucket.send(
        "PUT", "copy", headers={"x-amz-copy-source": f"data/key?versionId={version}"}
    )

    expect(copy.status == 200, f"it gets {copy.code}", sign=copy.status == 400)


def test_a_signature_may_keep_a_headers_tab(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    bucket = acme(lab)
    monkeypatch.setattr(SigV4Auth, "_header_value", lambda _, value: value)  # As MinIO's SDK does.

    answer = bucket.send("PUT", "key", headers={"x-amz-meta-note": "a\tb"})

    expect(answer.status == 200, f"it gets {answer.code}", sign=answer.status == 403)


def test_a_presigned_url_may_sign_its_bodys_hash(lab: Lab) -> None:
    tenant, headers = acme(lab).tenant, {"X-Amz-Content-SHA256": hashlib.sha256(b"x").hexdigest()}
    request = AWSRequest("PUT", f"{tenant.url}/data/key", headers)
    keys = Credentials(tenant.access_key, tenant.secret_key)
    SigV4QueryAuth(keys, "s3", "us-east-1").add_auth(request)

    answer = raw.send(tenant, "PUT", str(request.url), headers, b"x")

    expect(answer.status == 200, f"it gets {answer.code}", sign=answer.status == 403)
    for sent in (headers, {}, {"X-Amz-Content-SHA256": hashlib.sha256(b"y").hexdigest()}):
        other = raw.send(tenant, "PUT", str(request.url), sent, b"y")
        expect(other.status in (400, 403), f"another body gets {other.status}")


def test_an_answer_to_no_origin_varies_by_origin(lab: Lab) -> None:
    bucket = acme(lab, 1)
    bucket.tenant.client().put_bucket_cors(
        Bucket="data",
        CORSConfiguration={
            "CORSRules": [{"AllowedOrigins": ["https://app.example"], "AllowedMethods": ["GET"]}]
        },
    )
    url = bucket.tenant.presign("get_object", Bucket="data", Key="0")

    answer = raw.send(bucket.tenant, "GET", url)

    varies = "origin" in answer.headers.get("vary", "").lower()
    expect(varies, "a cache may give it to the allowed page", sign=answer.status == 200)


def test_a_listing_goes_on_from_a_long_copy_that_was_deleted(lab: Lab) -> None:
    with long_copy(lab, {}, versioned=True) as (bucket, answer):
        copied = answer.getheader("x-amz-version-id")
    answer.read()
    newest = bucket.must("PUT", "target").headers["x-amz-version-id"]
    bucket.must("DELETE", f"target?versionId={copied}")

    page = bucket.must("GET", f"?versions&key-marker=target&version-id-marker={copied}")

    expect(newest.encode() not in page.body, "the page begins again with the newest version")


def test_a_size_with_a_unit_is_no_condition_for_a_delete(lab: Lab) -> None:
    bucket = acme(lab)
    bucket.must("PUT", "key", b"12345")

    answer = bucket.send("DELETE", "key", headers={"x-amz-if-match-size": "5GB"})

    expect(answer.status != 204, "5GB matched an object of five bytes")
