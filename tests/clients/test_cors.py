"""Web pages that use presigned URLs."""

from __future__ import annotations

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from typing import TYPE_CHECKING, Any

import pytest
from playwright.sync_api import sync_playwright

import raw
from cluster import Tenant, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

FETCH = """async ([url, options]) => {
    try {
        const answer = await fetch(url, options);
        return [answer.status, answer.headers.has("etag"), await answer.text()];
    } catch {
        return "blocked";
    }
}"""
PUT = {"method": "PUT", "body": "purr", "headers": {"Content-Type": "image/png"}}


def allow(s3: S3Client, origin: str, **more: Any) -> Any:
    rule: Any = {"AllowedOrigins": [origin], "AllowedMethods": ["GET", "PUT"]} | more
    s3.put_bucket_cors(Bucket="data", CORSConfiguration={"CORSRules": [rule]})
    return rule


@contextmanager
def site(folder: Path) -> Iterator[str]:
    handler = partial(SimpleHTTPRequestHandler, directory=str(folder))
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_only_an_allowed_page_uses_presigned_urls(
    tenant: Tenant, s3: S3Client, tmp_path: Path
) -> None:
    chromium = shutil.which("chromium") or pytest.skip("Chromium is not installed")
    put, get = (tenant.presign(it, Bucket="data", Key="cat") for it in ("put_object", "get_object"))
    with site(tmp_path) as friend, site(tmp_path) as stranger, sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page(
            ignore_https_errors=True
        )
        allow(s3, friend, AllowedHeaders=["content-*"], ExposeHeaders=["ETag"])
        page.goto(stranger)
        assert page.evaluate(FETCH, [put, PUT]) == "blocked"
        page.goto(friend)
        assert page.evaluate(FETCH, [get])[0] == 404
        assert page.evaluate(FETCH, [put, PUT]) == [200, True, ""]
        assert page.evaluate(FETCH, [get]) == [200, True, "purr"]
        assert "SignatureDoesNotMatch" in page.evaluate(FETCH, [get, PUT])[2]
        page.goto(stranger)
        assert page.evaluate(FETCH, [get]) == "blocked"


def test_a_preflight_goes_by_the_rules_of_the_urls_own_tenant(tenant: Tenant, s3: S3Client) -> None:
    other = tenant.cluster.new_tenant()
    other.client().create_bucket(Bucket="data")
    allow(s3, "https://*.example.com", AllowedHeaders=["X-Amz-Meta-*"], MaxAgeSeconds=60)
    url = tenant.presign("put_object", Bucket="data", Key="a")
    asked = {
        "Origin": "https://app.example.com",
        "Access-Control-Request-Method": "PUT",
        "Access-Control-Request-Headers": "x-amz-meta-a,x-amz-meta-b",
    }
    granted = raw.send(tenant, "OPTIONS", url, asked).headers
    assert granted["access-control-allow-origin"] == "https://app.example.com"
    assert granted["access-control-allow-headers"] == "x-amz-meta-a, x-amz-meta-b"
    assert granted["access-control-max-age"] == "60"
    by_host = raw.send(
        tenant, "OPTIONS", url.replace("/data/", "/"), asked | {"Host": "data.localhost"}
    )
    assert by_host.status == 200
    for target, change in [
        (url, {"Origin": "https://app.example.com.evil.test"}),
        (url, {"Access-Control-Request-Method": "DELETE"}),
        (url, {"Access-Control-Request-Headers": "x-amz-meta-a,range"}),
        (other.presign("put_object", Bucket="data", Key="a"), {}),
        ("/data/a", {}),
    ]:
        assert raw.send(tenant, "OPTIONS", target, asked | change).code == "AccessForbidden"
    assert raw.send(tenant, "OPTIONS", url).status == 400


def test_rules_come_back_as_they_were_put_and_bad_ones_are_refused(s3: S3Client) -> None:
    rule = allow(s3, "*", ID="all", AllowedHeaders=["*"], ExposeHeaders=["ETag"], MaxAgeSeconds=5)
    for bad in (
        {"AllowedMethods": ["PATCH"]},
        {"AllowedHeaders": ["*-*"]},
        {"ExposeHeaders": ["a b"]},
    ):
        with refused("InvalidRequest"):
            allow(s3, "*", **bad)
    assert s3.get_bucket_cors(Bucket="data")["CORSRules"] == [rule]
    s3.delete_bucket_cors(Bucket="data")
    with refused("NoSuchCORSConfiguration"):
        s3.get_bucket_cors(Bucket="data")
