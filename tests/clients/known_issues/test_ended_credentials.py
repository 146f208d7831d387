"""A credential that is revoked or has expired has no effect, and no other is taken for one."""

from __future__ import annotations

import select
import time
from contextlib import closing

import pytest
from botocore.config import Config

import raw
from cluster import MIB

from .faults import WallClock
from .lab import STORAGE, VOTERS, Bucket, Lab, in_parallel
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


def presign(bucket: Bucket, seconds: int) -> str:
    signer = bucket.tenant.client(config=Config(signature_version="s3v4"))
    return signer.generate_presigned_url("put_object", {"Bucket": "data", "Key": "key"}, seconds)


@pytest.mark.parametrize("all_clocks", [False, True])
def test_clocks_that_step_back_revive_no_url_or_key(lab: Lab, all_clocks: bool) -> None:
    clock = WallClock(lab)
    lab.plan()
    lab.up(clock.env if all_clocks else None)
    lab.restart_with("storage-1", clock.env)
    bucket = lab.bucket("acme")
    url, lasting_url = presign(bucket, 5), presign(bucket, 300)
    key = Bucket(lab, bucket.tenant.with_new_key("--expires", "5s"))

    def works(url: str) -> bool:
        return raw.send(bucket.tenant, "PUT", url).status == 200

    def either_works() -> bool:
        return works(url) or key.send("GET").status == 200

    time.sleep(6)
    require(not either_works(), "they did not expire")
    clock.shift(-600)
    expect(not within(6, either_works), "one works again")
    lab.restart_with("storage-1", clock.env)
    assert within(30, lambda: works(lasting_url))
    expect(not either_works(), "one works again after a restart")


@pytest.mark.parametrize("one_stays_fast", [False, True])
def test_a_founding_under_fast_clocks_ends_no_later_credential_early(
    lab: Lab, one_stays_fast: bool
) -> None:
    clock = WallClock(lab)
    clock.shift(8 * 3600)
    lab.plan()
    lab.up(clock.env)
    if one_stays_fast:
        for name in (*STORAGE[:2], *VOTERS):
            lab.restart_with(name, {})
    else:
        lab.dev("down")
    lab.up()
    bucket = lab.bucket("acme", locked=True)
    hourly, brief = (
        Bucket(lab, bucket.tenant.with_new_key("--expires", it)) for it in ("1h", "5s")
    )
    lab.order("admin-token", "add", "dana", "--dir", lab.directory, "--expires", "1h")
    as_dana = {"KEYFALL_CONFIG": str(lab.directory / "admin-dana.toml")}
    until = time.strftime("%FT%TZ", time.gmtime(time.time() + 3600))
    lock = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": until}
    version = bucket.must("PUT", "kept", headers=lock).headers["x-amz-version-id"]

    expect(hourly.send("GET").status == 200, "a new access key is refused")
    expect(lab.attempt("node", "list", env=as_dana).returncode == 0, "a new token is refused")
    assert raw.send(bucket.tenant, "PUT", presign(bucket, 60)).status == 200
    assert bucket.send("DELETE", f"kept?versionId={version}").code == "AccessDenied"
    assert within(30, lambda: brief.send("GET").code == "AccessDenied")
