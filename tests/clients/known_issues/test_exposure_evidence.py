"""Exposure lists and the access log leave nothing out."""

from __future__ import annotations

import time
from contextlib import closing
from datetime import UTC, datetime
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path

import pytest

import raw
from cluster import MIB

from .faults import WallClock, fix_receive_buffers
from .lab import STORAGE, Lab, in_parallel
from .scenes import Links, acme, as_importer, as_undeleted, insist, lines, with_new_key
from .test_procedures import back_up
from .test_restores import restore_and_start
from .verdicts import expect, require, within


def reads(lab: Lab) -> dict[str, bool | None]:
    return {row["key"]: row["read"] for row in lines(lab, "exposure", "acme")}


def is_logged(lab: Lab, answer: raw.Answer, *filters: str) -> bool:
    return answer.headers["x-amz-request-id"] in lab.order("access-log", "acme", *filters, "--json")


def test_a_read_counts_though_every_storage_nodes_clock_is_behind(lab: Lab) -> None:
    clock = WallClock(lab)
    lab.plan()
    for name in STORAGE:
        lab.attempt("dev", "start", name, "--no-wait", "--dir", lab.directory, env=clock.env)
    lab.up()
    bucket = lab.bucket("acme")
    bucket.store(1)
    clock.shift(-600)
    time.sleep(8)
    leak = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    bucket.must("GET", "0")
    clock.shift(0)
    time.sleep(8)

    lab.order("reprotect", "acme", "--leaked-at", leak, "--yes")

    expect(reads(lab)["0"] is not False, "it was read after the leak")


def test_a_download_that_outlasts_the_revocation_counts_as_read(lab: Lab) -> None:
    bucket = acme(lab)
    bucket.must("PUT", "key", bytes(96 * MIB))

    with closing(raw.connect(bucket.tenant)) as connection:
        connection.request("GET", "/data/key", headers=raw.sign(bucket.tenant, "GET", "/data/key"))
        download = connection.getresponse()
        time.sleep(3)
        lab.order("reprotect", "acme", "--yes")
        require(len(download.read()) == 96 * MIB, "the download failed")

    expect(reads(lab)["key"] is not False, "most of it was served after the revocation")


@pytest.mark.time_limit(180)
def test_a_download_that_waits_in_the_connections_buffers_counts_as_read(lab: Lab) -> None:
    """The client's own buffer is too small for the object, and the node's takes the rest."""
    bucket, size = acme(lab), 300_000
    for key in ("paused", "ended"):
        bucket.must("PUT", key, bytes(size))
    fix_receive_buffers(16_384)
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text(f"4096 {4 * MIB} {4 * MIB}")

    def begin(connection: HTTPConnection, key: str) -> HTTPResponse:
        target = f"/data/{key}"
        connection.request("GET", target, headers=raw.sign(bucket.tenant, "GET", target))
        return connection.getresponse()

    with closing(raw.connect(bucket.tenant)) as first, closing(raw.connect(bucket.tenant)) as other:
        paused, ended = begin(first, "paused"), begin(other, "ended")
        time.sleep(1)
        ended.read()
        time.sleep(5)
        lab.order("reprotect", "acme", "--yes")
        require(len(paused.read()) == size, "the download failed")
        marks = reads(lab)
        require(len(begin(first, "paused").read()) == size, "the connection is of no further use")

    expect(marks["paused"], "the client read it after the revocation")
    expect(marks["ended"] is False, "a download counts for as long as its connection is open")


@pytest.mark.time_limit(180)
def test_the_evidence_names_an_object_that_expired_after_the_leak(lab: Lab) -> None:
    bucket, folder = acme(lab), lab.scratch / "evidence"
    bucket.must("PUT", "patient", b"scan")
    time.sleep(3)
    leak = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    s3, past = bucket.tenant.client(), datetime(2020, 1, 1, tzinfo=UTC)
    s3.put_bucket_lifecycle_configuration(
        Bucket="data",
        LifecycleConfiguration={
            "Rules": [{"Status": "Enabled", "Filter": {}, "Expiration": {"Date": past}}]
        },
    )
    require(within(120, lambda: not s3.list_objects_v2(Bucket="data")["KeyCount"]), "no expiry")

    lab.order("reprotect", "acme", "--leaked-at", leak, "--yes")
    lab.order("evidence", "export", "acme", "--out", folder, "--since", leak)

    is_named = any(b"patient" in file.read_bytes() for file in folder.rglob("*") if file.is_file())
    expect(is_named, "no file names it")
    log = lines(lab, "access-log", "acme", "--since", leak, "--prefix", "patient")
    outcomes = [(line["operation"], line["version_id"], line["status"]) for line in log]
    expect(outcomes == [("S3.EXPIRE.OBJECT", "null", 204)], f"the log has {log}")


@pytest.mark.time_limit(240)
def test_an_attempt_with_a_revoked_key_outlasts_100_more_revocations(lab: Lab) -> None:
    bucket = acme(lab)
    leaked = with_new_key(bucket)

    def revoke(access_key: str) -> None:
        lab.order("access-key", "revoke", "acme", access_key, "--yes")

    revoke(leaked.tenant.access_key)
    attempt = leaked.send("GET", "key")
    require(attempt.status == 403 and is_logged(lab, attempt), "no refusal was logged")

    in_parallel(lambda _: revoke(bucket.tenant.with_new_key().access_key), range(100))

    expect(is_logged(lab, attempt), "the attempt has left the tenant's log")


def test_a_leak_during_a_prune_counts_no_earlier_read(lab: Lab) -> None:
    bucket = acme(lab, 1)
    lab.order("reprotect", "acme", "--yes")
    bucket.must("GET", "0")
    for _ in range(2):
        lab.order("key", "rotate", "acme")
    lab.dev("stop", "storage-3")  # The prune stays open without it.
    prune = lab.api("/tenants/acme/prune", {"versions": [3]}, {"Idempotency-Key": "prune"})
    require(prune.status == 200, "the prune was refused")
    time.sleep(5)

    lab.order("reprotect", "acme", "--yes", "--again", "--no-wait", "--leaked-at", "1s")
    lab.start("storage-3")
    lab.order("reprotect", "acme", "--attach")

    expect(not reads(lab)["0"], "a read from before the leak counts")


def test_an_evicted_node_that_runs_hides_no_later_read(lab: Lab) -> None:
    lab.found(zones="abcd")
    lab.dev("stop", "storage-4")
    insist(lab, "node", "evict", "storage-4", "--yes", "--wait")
    lab.start("storage-4")
    require(within(40, lambda: "disk-erased" in lab.order("audit", "list")), "no erasure")
    time.sleep(5)
    lab.bucket("acme").store(1)

    lab.order("reprotect", "acme", "--yes")

    expect(reads(lab)["0"] is False, "a new tenant's object may have been read")


def test_a_refused_copy_is_logged_with_its_source(lab: Lab) -> None:
    bucket = acme(lab)
    bucket.must("PUT", "payroll", b"private")
    narrow = with_new_key(bucket, "--scope", "data/app/", "--allow", "read,write")

    copy = narrow.send("PUT", "app/copy", headers={"x-amz-copy-source": "data/payroll"})

    require(copy.status == 403 and is_logged(lab, copy), "no refusal was logged")
    expect(is_logged(lab, copy, "--bucket", "data", "--prefix", "payroll"), "it has no source")


def test_a_copy_whose_query_names_its_source_is_logged_as_a_copy(lab: Lab) -> None:
    bucket = acme(lab)
    bucket.must("PUT", "payroll", b"private")
    narrow = with_new_key(bucket, "--scope", "data/app/", "--allow", "read,write")

    copy = narrow.send("PUT", "app/copy?x-amz-copy-source=data%2Fpayroll")

    require(copy.status == 403 and is_logged(lab, copy), "no refusal was logged")
    expect(is_logged(lab, copy, "--bucket", "data", "--prefix", "payroll"), "it has no source")


def test_a_refused_url_of_version_2_is_in_its_tenants_log(lab: Lab) -> None:
    tenant = acme(lab, 1).tenant
    url = tenant.client().generate_presigned_url("get_object", {"Bucket": "data", "Key": "0"})
    require("AWSAccessKeyId" in url, "boto3 no longer presigns with Version 2")

    refusal = raw.send(tenant, "GET", url)

    expect(is_logged(lab, refusal), "it is logged as a stranger's")


def test_a_cut_off_nodes_refusal_is_logged_or_in_a_gap(lab: Lab) -> None:
    bucket, links = acme(lab, 1), Links(lab)
    for other in links.rows.keys() - {"storage-1"}:
        links.cut("storage-1", other)
    require(within(30, lambda: not lab.member("storage-1")["up"]), "it kept its lease")
    time.sleep(4)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())

    request = bucket.send("GET", "0").headers["x-amz-request-id"]

    log = lab.order("access-log", "acme", "--since", since, "--json")
    expect(request in log or '"gap"' in log, "the log has neither the request nor a gap")


def test_an_imported_date_in_9999_does_not_spoil_the_exposure_list(lab: Lab) -> None:
    origin = {"version-id": "null", "modified": "253402300799000"}
    imported = as_importer(acme(lab, 1)).send("PUT", "far", b"x", as_undeleted(origin))
    require(imported.status in (200, 400), f"the import got {imported.code}")
    lab.order("reprotect", "acme", "--yes")

    listing = lab.attempt("exposure", "acme")

    expect(listing.returncode == 0, listing.stderr, sign="hashed" in listing.stderr)


def test_a_download_that_still_runs_counts_as_read_and_is_listed_once(lab: Lab) -> None:
    bucket = acme(lab)
    bucket.must("PUT", "key", bytes(96 * MIB))

    with closing(raw.connect(bucket.tenant)) as connection:
        connection.request("GET", "/data/key", headers=raw.sign(bucket.tenant, "GET", "/data/key"))
        download = connection.getresponse()
        time.sleep(3)
        lab.order("reprotect", "acme", "--yes")
        expect(reads(lab)["key"], "it is being served")
        download.read()

    operations = [line["operation"] for line in lines(lab, "access-log", "acme")]
    expect(operations.count("GetObject") == 1, f"the log has {operations}")


def test_a_bulk_deletes_record_has_each_keys_outcome(lab: Lab) -> None:
    narrow = with_new_key(acme(lab), "--scope", "data/app/")
    keys = "".join(f"<Object><Key>{key}</Key></Object>" for key in ["app/old", "payroll"])

    narrow.must("POST", "?delete", f"<Delete>{keys}</Delete>".encode())

    [record] = lines(lab, "access-log", "acme", "--prefix", "payroll")
    outcomes = {it["key"]: it.get("status") for it in record["objects"]}
    expect(outcomes == {"app/old": 204, "payroll": 403}, f"the log has {record}")


def segments(lab: Lab, node: str) -> set[tuple[str, ...]]:
    files = (lab.data(node) / "access-log").glob("*-*")
    return {tuple(file.name.split(".")[0].split("-")[:3]) for file in files}


def fill_the_first_nodes_log(lab: Lab) -> set[tuple[str, ...]]:
    narrow = with_new_key(acme(lab, zones="abcd"), "--scope", "data/app/")
    keys = "".join(f"<Object><Key>{n:01000}</Key></Object>" for n in range(1000))
    body = f"<Delete>{keys}</Delete>".encode()

    # So many take longer to copy than the node's groups and ranges take to move.
    while len(segments(lab, "storage-1")) < 200:
        in_parallel(lambda _: narrow.send("POST", "?delete", body), range(20), 2)
    return segments(lab, "storage-1")


@pytest.mark.time_limit(300)
def test_an_eviction_waits_until_the_log_has_three_holders_again(lab: Lab) -> None:
    held = fill_the_first_nodes_log(lab)

    insist(lab, "node", "evict", "storage-1", "--yes", "--wait")

    lacking = {node: len(held - segments(lab, f"storage-{node}")) for node in (2, 3, 4)}
    expect(not any(lacking.values()), f"the nodes lack so many files: {lacking}")


@pytest.mark.time_limit(180)
def test_a_node_that_joined_after_the_backup_has_no_gap_before_that(lab: Lab) -> None:
    acme(lab)
    backup = back_up(lab, "backup")
    before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    lab.dev("add")
    lab.settle()

    restore_and_start(lab, backup)
    lab.settle()

    log = lines(lab, "access-log", "acme", "--until", before)
    gaps = [it["gap"] for it in log if "gap" in it and it["gap"]["node"] == "storage-4"]
    expect(not gaps, f"the log has {gaps}")
