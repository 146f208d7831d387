"""Uploads from HTML forms, as boto3 presigns them."""

from __future__ import annotations

import base64
import hashlib
import html
import os
import shutil
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import parse_qs, urlsplit

import pytest
from botocore.config import Config
from playwright.sync_api import sync_playwright
from urllib3 import encode_multipart_formdata

import raw
from cluster import MIB, Tenant, eventually
from test_cors import site

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

Fields = dict[str, str]

# A listener for progress makes the browser send a preflight, as uploaders' progress bars do.
UPLOAD_WITH_PROGRESS = """([url, fields]) => new Promise(resolve => {
    const form = new FormData(), request = new XMLHttpRequest();
    Object.entries(fields).forEach(([name, value]) => form.append(name, value));
    form.append("file", new Blob(["purr"]), "cat.txt");
    request.upload.onprogress = () => {};
    request.onloadend = () => resolve(request.status);
    request.open("POST", url);
    request.setRequestHeader("X-CSRF-Token", "1");
    request.send(form);
})"""


def presign(
    tenant: Tenant, key: str, fields: Fields | None = None, *conditions: Any, seconds: int = 600
) -> Fields:
    """The policy allows `fields` only as they are given."""
    exact = [{name: value} for name, value in (fields or {}).items()]
    client = tenant.client(config=Config(signature_version="s3v4"))
    form = client.generate_presigned_post("data", key, fields, [*exact, *conditions], seconds)
    return dict(form["fields"])


def encode(fields: Fields, file: bytes, after: Fields | None = None) -> tuple[raw.Headers, bytes]:
    parts: list[Any] = [*fields.items(), ("file", ("é +%2F.bin", file)), *(after or {}).items()]
    body, content_type = encode_multipart_formdata(parts)
    return {"Content-Type": content_type}, body


def post(
    tenant: Tenant, fields: Fields, file: bytes = b"file", target: str = "/data"
) -> raw.Answer:
    return raw.send(tenant, "POST", target, *encode(fields, file))


def keys(s3: S3Client) -> list[str]:
    return [it["Key"] for it in s3.list_object_versions(Bucket="data").get("Versions", [])]


@pytest.mark.parametrize("size", [0, 1, 65_000, MIB, 2 * MIB + 1])
def test_a_form_stores_its_file_and_no_more(tenant: Tenant, s3: S3Client, size: int) -> None:
    file = (b"\r\n--" + os.urandom(size))[:size]
    for conditions in ([], [["content-length-range", size, size]]):
        fields = presign(tenant, "/in/${filename}", None, *conditions)
        answer = raw.send(tenant, "POST", "/data", *encode(fields, file, {"submit": "Send"}))
        assert (answer.status, answer.body) == (204, b"")
        stored = s3.get_object(Bucket="data", Key="/in/é +%2F.bin")
        assert stored["Body"].read() == file
        assert stored["ETag"] == answer.headers["etag"] == f'"{hashlib.md5(file).hexdigest()}"'
        assert stored["VersionId"] == answer.headers["x-amz-version-id"]


def test_a_file_name_that_does_not_read_is_refused_if_the_key_needs_it(
    tenant: Tenant, s3: S3Client
) -> None:
    def status(key: str, parameter: bytes) -> int:
        headers, body = encode(presign(tenant, key), b"file")
        body = body.replace('; filename="é +%2F.bin"'.encode(), parameter)
        return raw.send(tenant, "POST", "/data", headers, body).status

    latin = b'; filename="caf\xe9"'
    assert status("in/${filename}", latin) == 400
    assert status("in/${filename}", b"; filename*=UTF-8''caf%C3%A9") == 400
    assert status("in/${filename}", b'; filename="=?utf-8?B?w7/Dvw==?="') == 400
    assert status("fixed", latin) == status("nameless${filename}", b"") == 204
    assert keys(s3) == ["fixed", "nameless"]


@pytest.mark.parametrize("line", ["-42", "--", "\r\n"])
def test_a_file_with_the_boundary_is_refused(tenant: Tenant, s3: S3Client, line: str) -> None:
    for before, after in [(0, 9), (55, 70_000), (2 * MIB, 0), (55, 2 * MIB)]:
        file = bytes(before) + f"\r\n--fixed{line}".encode() + bytes(after)
        parts: list[Any] = [*presign(tenant, "mail").items(), ("file", ("mail", file))]
        body, content_type = encode_multipart_formdata(parts, boundary="fixed")
        answer = raw.send(tenant, "POST", "/data", {"Content-Type": content_type}, body)
        assert answer.code == "MalformedPOSTRequest"
    assert keys(s3) == []


def test_the_files_name_is_filled_into_every_field(tenant: Tenant, s3: S3Client) -> None:
    fields = {
        "x-amz-meta-name": "${filename}",
        "tagging": "<Tagging><TagSet><Tag><Key>a</Key><Value>${filename}</Value></Tag></TagSet>"
        "</Tagging>",
        "success_action_redirect": "https://example.com/?name=${filename}",
    }
    signed = presign(tenant, "a", None, *(["starts-with", f"${it}", ""] for it in fields))
    headers, body = encode(signed | fields, b"file")
    answer = raw.send(tenant, "POST", "/data", headers, body.replace("é +%2F".encode(), b"a +="))
    assert parse_qs(urlsplit(answer.headers["location"]).query)["name"] == ["a +=.bin"]
    assert s3.head_object(Bucket="data", Key="a")["Metadata"] == {"name": "a +=.bin"}
    assert s3.get_object_tagging(Bucket="data", Key="a")["TagSet"][0]["Value"] == "a +=.bin"


def test_a_form_has_no_more_metadata_than_a_put(tenant: Tenant, s3: S3Client) -> None:
    many = {f"x-amz-meta-{number}": "1" for number in range(130)}
    assert post(tenant, presign(tenant, "a", many)).code == "RequestHeaderSectionTooLarge"
    assert keys(s3) == []


def test_fields_describe_the_object_and_choose_the_answer(tenant: Tenant, s3: S3Client) -> None:
    described = {
        "Content-Type": "image/png",
        "x-amz-meta-case": "é",
        "acl": "private",
        "tagging": "<Tagging><TagSet><Tag><Key>a</Key><Value>b+</Value></Tag></TagSet></Tagging>",
        "x-amz-object-lock-legal-hold": "ON",
        "success_action_status": "201",
    }
    answer = post(tenant, presign(tenant, "a&b", described))
    assert answer.status == 201
    assert f"<Location>{tenant.url}/data/a%26b</Location>".encode() in answer.body
    assert b"<Key>a&amp;b</Key>" in answer.body
    head = raw.send(tenant, "HEAD", tenant.presign("head_object", Bucket="data", Key="a&b")).headers
    for name in ("Content-Type", "x-amz-meta-case", "x-amz-object-lock-legal-hold"):
        assert head[name.lower()] == described[name]
    assert s3.get_object_tagging(Bucket="data", Key="a&b")["TagSet"] == [
        {"Key": "a", "Value": "b+"}
    ]
    logged = [it for it in tenant.access_log() if it["operation"] == "PostObject"]
    assert [(it["access_key"], it["key"], it["status"], it["bytes"]) for it in logged] == [
        (tenant.access_key, "a&b", 201, 4)
    ]


def test_a_form_that_its_policy_does_not_allow_stores_nothing(tenant: Tenant, s3: S3Client) -> None:
    s3.create_bucket(Bucket="other")
    images = ["starts-with", "$Content-Type", "image/"]
    good = presign(tenant, "in/${filename}", None, images, ["content-length-range", 2, 4])
    good["Content-Type"] = "image/png"
    wrong_md5 = base64.b64encode(bytes(16)).decode()
    for code, fields in [
        ("AccessDenied", good | {"key": "out/a"}),
        ("AccessDenied", good | {"Content-Type": "image/png,text/html"}),
        ("AccessDenied", good | {"x-amz-object-lock-legal-hold": "ON"}),
        ("AccessDenied", good | {"bucket": "other"}),
        ("AccessDenied", {"key": "in/a"}),
        ("AccessDenied", presign(tenant, "a", seconds=-1)),
        ("SignatureDoesNotMatch", good | {"policy": presign(tenant, "in/${filename}")["policy"]}),
        ("InvalidArgument", good | {"KEY": "out/a"}),
        ("InvalidArgument", good | {"key": ""}),
        ("InvalidArgument", presign(tenant, "a", {"x-amz-meta-a": "b\nc"})),
        ("InvalidPolicyDocument", presign(tenant, "a", None, ["ends-with", "$key", "a"])),
        ("InvalidRequest", tenant.client().generate_presigned_post("data", "a")["fields"]),
        ("BadDigest", presign(tenant, "a", {"Content-MD5": wrong_md5})),
        ("NotImplemented", presign(tenant, "a", {"acl": "public-read"})),
        ("NotImplemented", presign(tenant, "a", {"x-amz-copy-source": "other/a"})),
        ("MaxPostPreDataLengthExceededError", good | {"x-ignore-a": "a" * 65_536}),
    ]:
        assert post(tenant, fields).code == code, fields.keys()
    assert post(tenant, good, b"1").code == "EntityTooSmall"
    assert post(tenant, good, b"12345").code == "EntityTooLarge"
    assert post(tenant, good, target="/other").code == "AccessDenied"
    assert post(tenant, good, target="/data/key").code == "MethodNotAllowed"
    headers, body = encode(good, b"file")
    cut = body[: body.rindex(b"\r\n--")]
    assert raw.send(tenant, "POST", "/data", headers, cut).code == "IncompleteBody"
    held = headers | {"x-amz-object-lock-legal-hold": "ON"}
    assert raw.send(tenant, "POST", "/data", held, body).code == "NotImplemented"
    assert keys(s3) == []
    assert post(tenant, good).status == 204


def test_a_form_that_is_too_long_is_refused_before_it_is_sent(tenant: Tenant, s3: S3Client) -> None:
    limited = presign(tenant, "a", None, ["content-length-range", 0, MIB])
    for fields, length in [(limited, 2 * MIB), (presign(tenant, "a"), 6 << 30)]:
        headers, start = encode(fields, bytes(70_000))
        answer = raw.send(tenant, "POST", "/data", headers | {"Content-Length": str(length)}, start)
        assert answer.code == "EntityTooLarge"


def test_a_form_can_do_only_what_its_access_key_can(tenant: Tenant, s3: S3Client) -> None:
    narrow = tenant.with_new_key("--scope", "data/in/", "--allow", "write")
    hold = {"x-amz-object-lock-legal-hold": "ON"}
    for fields in (
        presign(narrow, "out/a"),
        presign(narrow, "in/a", hold),
        presign(tenant.with_new_key("--read-only"), "in/a"),
    ):
        assert post(tenant, fields).code == "AccessDenied"
    assert post(tenant, presign(narrow, "in/early")).status == 204

    fields = presign(narrow, "in/late")
    headers, body = encode(fields, bytes(MIB))
    with closing(raw.connect(tenant)) as running:
        running.request("POST", "/data", body[:-100], headers | {"Content-Length": str(len(body))})
        tenant.cluster.admin("access-key", "revoke", tenant.name, narrow.access_key, "--yes")
        assert b"InvalidAccessKeyId" in running.getresponse().read()
    assert post(tenant, fields).code == "InvalidAccessKeyId"
    assert keys(s3) == ["in/early"]


def test_a_form_obeys_its_tenants_suspension_and_quota(tenant: Tenant, s3: S3Client) -> None:
    tenant.cluster.admin("tenant", "suspend", tenant.name, "--yes")
    assert post(tenant, presign(tenant, "a")).status == 403
    tenant.cluster.admin("tenant", "resume", tenant.name)
    assert keys(s3) == []
    tenant.cluster.admin("tenant", "quota", tenant.name, "--objects", "1")
    eventually(lambda: post(tenant, presign(tenant, "a")).code == "QuotaExceeded")


def test_a_browser_submits_a_form(tenant: Tenant, s3: S3Client, tmp_path: Path) -> None:
    chromium = shutil.which("chromium") or pytest.skip("Chromium is not installed")
    (file := tmp_path / "scan é.bin").write_bytes(os.urandom(MIB + 7))
    with site(tmp_path) as origin, sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium)
        page = browser.new_page(ignore_https_errors=True)
        page.goto(origin)
        fields = presign(tenant, "${filename}", {"success_action_redirect": f"{origin}/?a=b"})
        hidden = (f'<input name="{name}" value="{html.escape(it)}">' for name, it in fields.items())
        page.set_content(
            f'<form action="{tenant.url}/data" method="post" enctype="multipart/form-data">'
            f'{"".join(hidden)}<input type="file" name="file">'
            '<input type="submit" name="go"></form>'
        )
        page.set_input_files("[name=file]", file)
        page.click("[name=go]")
        page.wait_for_url(lambda url: "etag=" in url)
        stored = s3.get_object(Bucket="data", Key=file.name)
        assert stored["Body"].read() == file.read_bytes()
        told = {"a": ["b"], "bucket": ["data"], "key": [file.name], "etag": [stored["ETag"]]}
        assert parse_qs(urlsplit(page.url).query) == told

        rule: Any = {"AllowedOrigins": [origin], "AllowedMethods": ["POST"]}
        s3.put_bucket_cors(Bucket="data", CORSConfiguration={"CORSRules": [rule]})
        url, fields = f"{tenant.url}/data", presign(tenant, "${filename}")
        assert page.evaluate(UPLOAD_WITH_PROGRESS, [url, fields]) == 204
        assert page.evaluate(UPLOAD_WITH_PROGRESS, [url, fields | {"acl": "private"}]) == 403
        assert page.evaluate(UPLOAD_WITH_PROGRESS, [url, fields | {"key": "a" * 2000}]) == 400
        s3.delete_bucket_cors(Bucket="data")
        assert page.evaluate(UPLOAD_WITH_PROGRESS, [url, fields | {"acl": "private"}]) == 0
    assert keys(s3) == ["cat.txt", file.name]
