"""A credential that is revoked or has expired has no effect, and no other is taken for one."""

from __future__ import annotations

import select
from contextlib import closing

import pytest

import raw
from cluster import MIB

from .lab import Bucket, Lab, in_parallel
from .verdicts import expect, require, within


@pytest.mark.parametrize("refusal", ["InvalidAccessKeyId", "AccessDenied"])
def test_an_upload_leaves_the_quota_when_its_key_ends(lab: Lab, refusal: str) -> None:
    lab.plan()
    config = lab.config("storage-1")
    before, after = config.read_text().split('client_timeout = "30s"')
    config.write_text(f'{before}client_timeout = "10m"{after}')
    lab.up()
    bucket = lab.bucket("acme")
    lab.order("tenant", "quota", "acme", "--bytes", "500KB")
    life = "20s" if refusal == "AccessDenied" else "1h"
    ending = bucket.tenant.with_new_key("--expires", life)

    with closing(raw.connect(ending)) as upload:
        headers = raw.sign(ending, "PUT", "/data/large", {"Content-Length": str(100 * MIB)})
        upload.request("PUT", "/data/large", bytes(MIB - 1), headers)
        is_full = within(15, lambda: bucket.send("PUT", "small", b"1").code == "QuotaExceeded")
        require(is_full, "the upload did not fill the quota")
        if refusal == "InvalidAccessKeyId":
            lab.order("access-key", "revoke", "acme", ending.access_key, "--yes")

        expect(select.select([upload.sock], [], [], 40)[0], "the upload goes on")
        assert refusal in upload.getresponse().read().decode()
        is_free = within(30, lambda: bucket.send("PUT", "small", b"1").status == 200)
        expect(is_free, "the tenant stays at its quota")


def test_an_expired_key_uses_none_of_its_tenants_rate(lab: Lab) -> None:
    lab.found()
    expired = Bucket(lab, lab.bucket("acme").tenant.with_new_key("--expires", "5s"))
    require(within(30, lambda: expired.send("GET").status == 403), "the key did not expire")
    lab.order("tenant", "quota", "acme", "--requests-per-s", "2")

    codes = set(in_parallel(lambda _: expired.send("GET").code, range(200), threads=50))

    expect(codes == {"AccessDenied"}, f"its requests got {codes}")
