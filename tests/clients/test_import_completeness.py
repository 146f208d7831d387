"""`keyfall import` calls no move complete that is not, whatever the source leaves unsaid."""

from __future__ import annotations

import http.client
import json
import os
import re
import shutil
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

import raw
import seaweedfs
from cluster import MIB, Cluster, Tenant, eventually, refused, run
from minio import KEYS, PASSWORD, USER, Minio, open_buckets
from source_buckets import HELD, Source, after, contents, retained


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.running(tmp_path_factory.mktemp("import") / "cluster", tls=False) as running:
        yield running
    shutil.rmtree(running.directory)


@pytest.fixture(scope="module")
def minio(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Minio]:
    with Minio.running(tmp_path_factory.mktemp("minio")) as running:
        yield running


@pytest.fixture(scope="module")
def weed() -> Iterator[Minio]:
    with seaweedfs.running() as running:
        yield running


def put_all(source: Source, keys: list[str]) -> list[dict[str, Any]]:
    # SeaweedFS changes any other type to this one when a version gets a hold.
    kind = "application/octet-stream"
    with ThreadPoolExecutor(8) as pool:
        return list(
            pool.map(lambda key: source.put(key, Body=key.encode(), ContentType=kind), keys)
        )


def expire_after(source: Source, days: int) -> Any:
    rule: Any = {"ID": "a", "Status": "Enabled", "Filter": {"Prefix": "x"}}
    rule["Expiration"] = {"Days": days}
    source.s3.put_bucket_lifecycle_configuration(
        Bucket=source.name, LifecycleConfiguration={"Rules": [rule]}
    )
    return rule


def relay(request: BaseHTTPRequestHandler, store: Minio, added: tuple[str, ...] = ()) -> None:
    link = http.client.HTTPConnection(store.url.removeprefix("http://"))
    link.request(request.command, request.path, headers=dict(request.headers))
    reply = link.getresponse()
    request.send_response_only(reply.status)
    for name, value in reply.getheaders():
        if name.lower() != "x-amz-tagging-count":
            request.send_header(name, value)
    for name in added:
        request.send_header(name, "ON")
    request.end_headers()
    request.wfile.write(reply.read())
    link.close()


@contextmanager
def serving(proxy: type[BaseHTTPRequestHandler], store: Minio) -> Iterator[Minio]:
    with ThreadingHTTPServer(("127.0.0.1", 0), proxy) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield Minio(f"http://127.0.0.1:{server.server_port}", store.s3)
        finally:
            server.shutdown()


@contextmanager
def altered(
    store: Minio, answer: Callable[[str], bytes | None], added: tuple[str, ...] = ()
) -> Iterator[Minio]:
    """A proxy that counts no tags, and adds some headers. `answer` may give another body."""

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if body := answer(self.path):
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + body)
                return
            relay(self, store, added)

        def do_HEAD(self) -> None:
            self.do_GET()

    with serving(Proxy, store) as proxy:
        yield proxy


@pytest.mark.parametrize("name", ["minio", "weed"])
def test_awkward_names_arrive_past_the_first_page(
    name: str, request: pytest.FixtureRequest, tenant: Tenant
) -> None:
    store: Minio = request.getfixturevalue(name)
    source = Source(store, locked=False)
    put_all(source, [f"图片/{n:04} 02%3A00+01.jpg" for n in range(1010)])
    assert "+" in source.s3.list_objects_v2(Bucket=source.name)["NextContinuationToken"]

    counts, problems = store.run_import(tenant, source.option, "--verify")

    assert (problems, counts["versions_copied"], counts["versions_verified"]) == ([], 1010, 1010)


def test_what_a_listing_of_versions_drops_is_found_and_followed(
    weed: Minio, tenant: Tenant
) -> None:
    source, s3 = Source(weed, locked=True), tenant.client()
    inside = put_all(source, [f"scans/{n}" for n in range(50)])
    put_all(source, [f"scans-{n}" for n in range(1000)])
    source.put("scans/7")
    source.delete("scans/8")

    counts, problems = weed.run_import(tenant, source.option, "--verify")

    assert (problems, counts["versions_copied"], counts["versions_verified"]) == ([], 1052, 1052)
    for version in inside:
        assert s3.get_object(**version)["Body"].read().decode() == version["Key"]
    source.s3.put_object_legal_hold(**inside[9], LegalHold={"Status": "ON"})
    assert weed.run_import(tenant, source.option)[1] == []
    assert s3.get_object_legal_hold(**inside[9])["LegalHold"] == {"Status": "ON"}


def test_old_versions_come_from_seaweedfs(weed: Minio, tenant: Tenant) -> None:
    source, bodies = Source(weed, locked=True), [b"first", b"second"]
    versions = [source.put("contract", Body=body) for body in bodies]
    assert weed.run_import(tenant, source.option, "--verify")[1] == []
    assert [tenant.client().get_object(**it)["Body"].read() for it in versions] == bodies


def test_no_deletion_is_advised_of_what_the_source_still_serves(
    minio: Minio, tenant: Tenant
) -> None:
    source = Source(minio, locked=False)
    source.put("reports/1")
    minio.run_import(tenant, source.option)
    source.put("reports")

    [problem] = minio.run_import(tenant, source.option, "--verify")[1]

    assert problem["key"] == "reports/1"
    assert problem["problem"].startswith("the source serves it")


def test_settings_that_have_changed_are_named(minio: Minio, tenant: Tenant) -> None:
    source = Source(minio, locked=True)
    expire_after(source, 30)
    tags: Any = {"TagSet": [{"Key": "b", "Value": ""}, {"Key": "a", "Value": "1"}]}
    source.s3.put_bucket_tagging(Bucket=source.name, Tagging=tags)
    for options in (["--final"], []):
        assert minio.run_import(tenant, source.option, *options)[1] == []
    expire_after(source, 3650)
    source.s3.delete_bucket_tagging(Bucket=source.name)
    default: Any = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}
    source.s3.put_object_lock_configuration(
        Bucket=source.name,
        ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": default},
    )

    _, problems = minio.run_import(tenant, source.option)

    kinds = [it["problem"].split()[1] for it in problems]
    assert kinds == ["object-lock", "tagging", "lifecycle"]
    assert minio.run_import(tenant, source.option, f"--without={','.join(kinds)}")[1] == []


def test_lifecycle_rules_wait_for_a_final_run_with_no_problem(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=True), tenant.client()
    rule, gone = expire_after(source, 9), source.put("a")

    counts, problems = minio.run_import(tenant, source.option, "--verify")
    with refused("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=source.name)
    assert (problems, counts["rules_waiting"]) == ([], [source.name])

    source.s3.delete_object(**gone)
    _, problems = minio.run_import(tenant, source.option, "--final")
    assert [it["key"] for it in problems] == ["a", None]
    with refused("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=source.name)

    s3.delete_object(**gone)
    counts, problems = minio.run_import(tenant, source.option, "--final")
    assert (problems, counts["rules_waiting"]) == ([], [])
    assert s3.get_bucket_lifecycle_configuration(Bucket=source.name)["Rules"] == [rule]


def test_tags_arrive_and_stay_though_no_header_counts_them(minio: Minio, tenant: Tenant) -> None:
    source = Source(minio, locked=False)
    source.put("whole", Tagging="case=1")
    source.put_parts("parts", [7], Tagging="case=2")
    with altered(minio, lambda _: None) as proxy:
        for options in ([], ["--verify"], []):
            assert proxy.run_import(tenant, source.option, *options)[1] == []
            source.assert_same_in(tenant)


def test_no_version_is_copied_whose_lock_cannot_be_read(
    minio: Minio, tenant: Tenant, tmp_path: Path
) -> None:
    source = Source(minio, locked=True)
    for key in ("both", "no-hold", "no-retention"):
        source.put(key, **HELD, **retained("GOVERNANCE", 9999))
    rights = {
        "": ["List*", "GetBucket*", "GetLifecycleConfiguration"],
        "/*": ["GetObject", "GetObjectVersion", "GetObjectTagging", "GetObjectVersionTagging"],
        "/both": ["GetObjectRetention", "GetObjectLegalHold"],
        "/no-hold": ["GetObjectRetention"],
        "/no-retention": ["GetObjectLegalHold"],
    }
    statements = [
        {
            "Effect": "Allow",
            "Action": [f"s3:{action}" for action in actions],
            "Resource": f"arn:aws:s3:::{source.name}{keys}",
        }
        for keys, actions in rights.items()
    ]
    policy = tmp_path / "policy.json"
    policy.write_text(json.dumps({"Version": "2012-10-17", "Statement": statements}))
    mc = ("mc", f"--config-dir={tmp_path}")
    run(*mc, "alias", "set", "old", minio.url, USER, PASSWORD)
    run(*mc, "admin", "user", "add", "old", "reader", PASSWORD)
    run(*mc, "admin", "policy", "create", "old", "narrow", policy)
    run(*mc, "admin", "policy", "attach", "old", "narrow", "--user=reader")
    reader = KEYS | {"AWS_ACCESS_KEY_ID": "reader"}

    _, problems = minio.run_import(tenant, source.option, "--parallel=1", env=reader)

    assert [it["key"] for it in problems] == ["no-hold", "no-retention"]
    arrived = tenant.client().list_objects_v2(Bucket=source.name)["Contents"]
    assert [it["Key"] for it in arrived] == ["both"]


@contextmanager
def meddling(store: Minio, meddle: Callable[[BaseHTTPRequestHandler], bool]) -> Iterator[Minio]:
    """A proxy. `meddle` returns whether it has answered a request itself."""

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if not meddle(self):
                relay(self, store)

        def do_HEAD(self) -> None:
            self.do_GET()

    with serving(Proxy, store) as proxy:
        yield proxy


def refuse(request: BaseHTTPRequestHandler, status: int, code: str) -> bool:
    request.wfile.write(f"HTTP/1.0 {status} No\r\n\r\n".encode())
    if request.command != "HEAD":
        request.wfile.write(f"<Error><Code>{code}</Code></Error>".encode())
    return True


def test_a_source_without_tags_gives_objects_none(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=False), tenant.client()
    document = b"<Tagging><TagSet><Tag><Key>tea</Key><Value>4</Value></Tag></TagSet></Tagging>"
    bodies = {"ignored": document, "none": b"a", "denied": b"b"}
    for key, body in bodies.items():
        source.put(key, Body=body)
    etag = source.s3.head_object(Bucket=source.name, Key="ignored")["ETag"]

    def meddle(request: BaseHTTPRequestHandler) -> bool:
        if "/ignored?tagging" in request.path:
            request.wfile.write(f"HTTP/1.0 200 OK\r\nETag: {etag}\r\n\r\n".encode() + document)
            return True
        if "/denied?tagging" in request.path:
            return refuse(request, 403, "AccessDenied")
        return "/none?tagging" in request.path and refuse(request, 404, "NoSuchTagSet")

    with meddling(minio, meddle) as proxy:
        [problem] = proxy.run_import(tenant, source.option)[1]
        assert problem["key"] == "denied"
        assert "`--without object-tagging`" in problem["problem"]
        assert proxy.run_import(tenant, source.option, "--without=object-tagging")[1] == []

    assert s3.get_object_tagging(Bucket=source.name, Key="ignored")["TagSet"] == []
    source.assert_same_in(tenant)


def test_only_the_part_that_failed_is_fetched_again(minio: Minio, tenant: Tenant) -> None:
    source, asked = Source(minio, locked=False), Counter[str]()
    source.put_parts("parts", [5 * MIB, 5 * MIB, 7])

    def meddle(request: BaseHTTPRequestHandler) -> bool:
        """Each request for a part is refused once."""
        part = request.headers.get("Range") or request.path.partition("partNumber=")[2]
        asked[part] += 1
        return bool(part) and asked[part] == 1 and refuse(request, 503, "SlowDown")

    with meddling(minio, meddle) as proxy:
        assert proxy.run_import(tenant, source.option)[1] == []

    assert [count for part, count in asked.items() if part] == [2] * 5
    source.assert_same_in(tenant)


def test_a_key_gets_more_tries_with_each_version_that_arrives(minio: Minio, tenant: Tenant) -> None:
    source, asked = Source(minio, locked=True), Counter[str]()
    for _ in range(20):
        source.put("a")

    def meddle(request: BaseHTTPRequestHandler) -> bool:
        asked[request.path] += 1
        is_first_read = "/a?versionId=" in request.path and asked[request.path] == 1
        return is_first_read and refuse(request, 503, "SlowDown")

    with meddling(minio, meddle) as proxy:
        counts, problems = proxy.run_import(tenant, source.option)

    assert (counts["versions_copied"], problems) == (20, [])


def test_verify_reads_on_from_where_the_source_broke_off(minio: Minio, tenant: Tenant) -> None:
    source, body, ranges = Source(minio, locked=False), os.urandom(1000), list[str | None]()
    head = source.s3.head_object(**source.put("a", Body=body))["ResponseMetadata"]["HTTPHeaders"]
    minio.run_import(tenant, source.option)

    def meddle(request: BaseHTTPRequestHandler) -> bool:
        if not request.path.endswith("/a"):
            return False
        ranges.append(request.headers.get("Range"))
        if not ranges[-1]:
            lines = "".join(f"{name}: {value}\r\n" for name, value in head.items())
            request.wfile.write(f"HTTP/1.0 200 OK\r\n{lines}\r\n".encode() + body[:400])
        return not ranges[-1]

    with meddling(minio, meddle) as proxy:
        counts, problems = proxy.run_import(tenant, source.option, "--verify")

    assert (counts["versions_verified"], problems, ranges) == (1, [], [None, "bytes=400-"])


def test_etags_that_are_no_md5s_are_refused_until_that_is_accepted(
    tenant: Tenant, tmp_path: Path
) -> None:
    with Minio.running(tmp_path / "minio", "--no-compat") as store:
        source = Source(store, locked=False)
        source.put("whole")
        source.put_parts("parts", [5 * MIB, 7])
        _, problems = store.run_import(tenant, source.option)
        assert ["`--without etag-check`" in it["problem"] for it in problems] == [True, True]

        assert store.run_import(tenant, source.option, "--without=etag-check", "--verify")[1] == []
        source.assert_same_in(tenant)


def test_the_record_of_a_rules_marker_has_the_imported_id(minio: Minio, tenant: Tenant) -> None:
    source = Source(minio, locked=True)
    version = source.put("a")
    minio.run_import(tenant, source.option, "--final")
    rule: Any = {"Status": "Enabled", "Filter": {}}
    rule["Expiration"] = {"Date": datetime(2020, 1, 1, tzinfo=UTC)}
    tenant.client().put_bucket_lifecycle_configuration(
        Bucket=source.name, LifecycleConfiguration={"Rules": [rule]}
    )

    def marked() -> list[str]:
        config = f"--config={tenant.cluster.directory}/admin.toml"
        lines = run(os.environ["KEYFALL"], "access-log", tenant.name, "--json", config).splitlines()
        records = map(json.loads, lines)
        return [
            it["version_id"] for it in records if it.get("operation") == "S3.CREATE.DELETEMARKER"
        ]

    eventually(lambda: bool(marked()))
    assert marked() == [version["VersionId"]]


def test_a_name_with_an_umlaut_and_the_last_date_arrive(minio: Minio, tenant: Tenant) -> None:
    source, last = Source(minio, locked=True), datetime(9999, 12, 31, tzinfo=UTC)
    named = source.put("named", ContentDisposition='attachment; filename="Müller.pdf"')
    kept = source.put("kept", ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate=last)

    assert minio.run_import(tenant, source.option, "--verify")[1] == []

    ours, theirs = (it.head_object(**named) for it in (tenant.client(), source.s3))
    assert ours["ContentDisposition"] == theirs["ContentDisposition"]
    assert tenant.client().head_object(**kept)["ObjectLockRetainUntilDate"] == last


def test_unusual_settings_are_named_and_hold_back_no_object(minio: Minio, tenant: Tenant) -> None:
    source = Source(minio, locked=True)
    source.put("a")
    settings = {
        "website": b"<C><RedirectAllRequestsTo><HostName>a</HostName></RedirectAllRequestsTo></C>",
        "notification": b"<C><EventBridgeConfiguration/></C>",
        "versioning": b"<VersioningConfiguration><Status>Enabled</Status>"
        b"<ExcludedPrefixes><Prefix>tmp/</Prefix></ExcludedPrefixes></VersioningConfiguration>",
    }
    with altered(minio, lambda path: settings.get(path.split("?")[-1].rstrip("="))) as proxy:
        _, problems = proxy.run_import(tenant, source.option)

    assert [it["problem"].split()[1] for it in problems] == list(settings)
    source.assert_same_in(tenant)


@pytest.mark.parametrize("name", ["minio", "weed"])
def test_these_sources_keep_no_redirect_that_could_be_reported(
    name: str, request: pytest.FixtureRequest
) -> None:
    source = Source(request.getfixturevalue(name), locked=False)
    source.put("a", WebsiteRedirectLocation="/b")

    assert "WebsiteRedirectLocation" not in source.s3.get_object(Bucket=source.name, Key="a")


def test_a_redirect_and_an_event_hold_are_named_until_each_is_accepted(
    minio: Minio, tenant: Tenant
) -> None:
    source, accepted = Source(minio, locked=False), list[str]()
    source.put("a")
    headers = ("x-amz-website-redirect-location", "x-amz-object-lock-event-hold")

    with altered(minio, lambda _: None, headers) as proxy:
        for name in ("event-hold", "website-redirect"):
            [line] = proxy.run_import(tenant, source.option, *accepted)[1]
            assert f"`--without {name}`" in line["problem"]
            accepted.append(f"--without={name}")
        assert proxy.run_import(tenant, source.option, "--verify", *accepted)[1] == []


def test_an_import_goes_on_with_the_keys_that_its_profile_is_given_meanwhile(
    tenant: Tenant, tmp_path: Path
) -> None:
    store, file = Minio(tenant.url, tenant.client()), tmp_path / "credentials"
    source, renewed = Source(store, locked=False), tenant.with_new_key()
    refusals: list[str] = []
    source.put("a")

    def write_profile(keys: Tenant) -> None:
        lines = f"aws_access_key_id = {keys.access_key}\naws_secret_access_key = {keys.secret_key}"
        file.write_text(f"[default]\n{lines}\n")

    class Proxy(BaseHTTPRequestHandler):
        """The source is busy until it sees the new key."""

        def do_GET(self) -> None:
            if renewed.access_key not in self.headers["Authorization"]:
                if not refusals:
                    write_profile(renewed)
                refusals.append(self.path)
                self.send_error(503)
                return
            relay(self, store)

        def do_HEAD(self) -> None:
            self.do_GET()

    write_profile(tenant)
    env = dict.fromkeys(KEYS, "") | {"AWS_SHARED_CREDENTIALS_FILE": str(file)}
    with serving(Proxy, store) as proxy:
        counts, problems = proxy.run_import(tenant.cluster.new_tenant(), source.option, env=env)

    assert (problems, counts["versions_copied"], bool(refusals)) == ([], 1, True)


def test_a_bucket_takes_no_clients_write_until_a_final_run_has_no_problem(
    minio: Minio, tenant: Tenant
) -> None:
    source, s3 = Source(minio, locked=False), tenant.client()
    put_all(source, ["gone", "kept"])
    assert minio.run_import(tenant, source.option)[0]["closed"] == [source.name]
    source.delete("gone")
    with refused("BucketIsBeingImported"):
        s3.delete_object(Bucket=source.name, Key="gone")

    counts, [problem] = minio.run_import(tenant, source.option, "--final")

    assert (counts["closed"], problem["key"]) == ([source.name], "gone")
    requests: list[Any] = [s3.put_object, s3.delete_object, s3.create_multipart_upload]
    for request in requests:
        for key in ("kept", "absent"):
            with refused("BucketIsBeingImported"):
                request(Bucket=source.name, Key=key)
    s3.delete_object(Bucket=source.name, Key="gone")
    counts, problems = minio.run_import(tenant, source.option, "--final")
    assert (counts["closed"], problems) == ([], [])
    assert minio.run_import(tenant, source.option)[1] == []
    s3.put_object(Bucket=source.name, Key="own")


def test_open_needs_no_source_and_opens_only_the_buckets_that_it_names(
    minio: Minio, tenant: Tenant
) -> None:
    first, second, s3 = Source(minio, locked=False), Source(minio, locked=True), tenant.client()
    minio.run_import(tenant, first.option, second.option)

    assert open_buckets(tenant, first.option) == [first.name]

    s3.put_object(Bucket=first.name, Key="own")
    with refused("BucketIsBeingImported"):
        s3.delete_object(Bucket=second.name, Key="own")
    assert open_buckets(tenant) == sorted([first.name, second.name])
    s3.delete_object(Bucket=second.name, Key="own")
    assert len(tenant.cluster.admin("access-key", "list", tenant.name)) == 1


def test_a_version_that_an_opening_leaves_out_is_not_blamed_on_clients_alone(
    minio: Minio, tenant: Tenant
) -> None:
    source = Source(minio, locked=False)
    source.put("late")

    def open_before_its_read(path: str) -> None:
        if f"/{source.name}/late" in path:
            open_buckets(tenant, source.option)

    with altered(minio, open_before_its_read) as proxy:
        _, [problem] = proxy.run_import(tenant, source.option)

    assert "the bucket was opened during this run" in problem["problem"]


def test_open_takes_no_objects_path_for_a_bucket(tenant: Tenant) -> None:
    s3 = tenant.client()
    s3.create_bucket(Bucket="records")
    s3.put_object(Bucket="records", Key="2026", Body=b"kept")

    with pytest.raises(AssertionError, match="exited 2"):
        open_buckets(tenant, "--bucket=records/2026")

    assert s3.get_object(Bucket="records", Key="2026")["Body"].read() == b"kept"


def test_a_later_run_undoes_no_clients_tag_or_lock(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=True), tenant.with_new_key("--release-locks").client()
    tagged, held = source.put("tagged", Tagging="state=draft"), source.put("held", **HELD)
    kept = source.put("kept", **retained("GOVERNANCE", 9999))
    minio.run_import(tenant, source.option)
    s3.delete_object_tagging(**tagged)
    s3.put_object_legal_hold(**held, LegalHold={"Status": "OFF"})
    s3.put_object_retention(**kept, Retention={}, BypassGovernanceRetention=True)
    source.s3.put_object_legal_hold(**tagged, LegalHold={"Status": "ON"})

    _, problems = minio.run_import(tenant, source.option)

    assert s3.get_object_tagging(**tagged)["TagSet"] == []
    holds = [s3.head_object(**it)["ObjectLockLegalHoldStatus"] for it in (tagged, held)]
    assert holds == ["ON", "OFF"]
    assert "ObjectLockMode" not in s3.head_object(**kept)
    assert sorted(it["key"] for it in problems) == ["held", "kept", "tagged"]


@pytest.mark.parametrize("locked", [False, True])
def test_a_later_run_undoes_no_clients_delete(
    minio: Minio, tenant: Tenant, *, locked: bool
) -> None:
    source, s3 = Source(minio, locked=locked), tenant.client()
    versions = [source.put("gone"), source.put("rewritten")]
    minio.run_import(tenant, source.option, "--final")
    for version in versions:
        s3.delete_object(**version)
    versions.append(source.put("rewritten"))

    def keys() -> list[str]:
        return [it["Key"] for it in s3.list_objects_v2(Bucket=source.name).get("Contents", [])]

    said = {it["key"]: it["problem"] for it in minio.run_import(tenant, source.option)[1]}
    assert keys() == []
    assert all("--undelete" in said[key] for key in ("gone", "rewritten"))
    minio.run_import(tenant, source.option, "--undelete")
    assert keys() == ["gone", "rewritten"]

    for version in versions:
        s3.delete_object(**version)
    s3.delete_bucket(Bucket=source.name)
    assert minio.run_import(tenant, source.option, "--undelete")[1] == []
    source.assert_same_in(tenant)


def test_a_later_run_undoes_no_deletion_of_a_bucket(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=False), tenant.client()
    version = source.put("gone")
    minio.run_import(tenant, source.option, "--final")
    s3.delete_object(**version)
    s3.delete_bucket(Bucket=source.name)

    [problem] = minio.run_import(tenant, source.option)[1]
    assert "--undelete" in problem["problem"]
    assert s3.list_buckets()["Buckets"] == []
    s3.create_bucket(Bucket=source.name)
    assert minio.run_import(tenant, source.option)[1] == [problem]
    assert s3.list_objects_v2(Bucket=source.name)["KeyCount"] == 0

    for options in (["--undelete"], []):
        assert minio.run_import(tenant, source.option, *options)[1] == []
    source.assert_same_in(tenant)


def test_a_later_run_puts_back_no_setting_that_a_client_removed(
    minio: Minio, tenant: Tenant
) -> None:
    source, s3 = Source(minio, locked=False), tenant.client()
    expire_after(source, 30)
    source.s3.put_bucket_tagging(
        Bucket=source.name, Tagging={"TagSet": [{"Key": "a", "Value": "1"}]}
    )
    assert minio.run_import(tenant, source.option, "--final")[1] == []
    s3.delete_bucket_lifecycle(Bucket=source.name)
    s3.delete_bucket_tagging(Bucket=source.name)

    _, problems = minio.run_import(tenant, source.option, "--final", "--undelete")

    assert [it["problem"].split()[1] for it in problems] == ["tagging", "lifecycle"]
    with refused("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=source.name)
    with refused("NoSuchTagSet"):
        s3.get_bucket_tagging(Bucket=source.name)


def test_a_later_run_revives_nothing_that_a_rule_deleted(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=False), tenant.client()
    source.put("gone")
    minio.run_import(tenant, source.option, "--final")
    rule: Any = {"Status": "Enabled", "Filter": {}}
    rule["Expiration"] = {"Date": datetime(2020, 1, 1, tzinfo=UTC)}
    s3.put_bucket_lifecycle_configuration(
        Bucket=source.name, LifecycleConfiguration={"Rules": [rule]}
    )
    eventually(lambda: s3.list_objects_v2(Bucket=source.name)["KeyCount"] == 0)
    s3.delete_bucket_lifecycle(Bucket=source.name)

    counts, problems = minio.run_import(tenant, source.option)

    assert (counts["versions_copied"], [it["key"] for it in problems]) == (0, ["gone"])


def test_an_uncopied_older_write_revives_no_purged_key(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=True), tenant.client()
    keys = ["by-id", "deleted", "overwritten"]
    imported = [source.put(key) for key in keys]
    minio.run_import(tenant, source.option, "--final")
    put_all(source, keys)
    marker = s3.delete_object(Bucket=source.name, Key="deleted")["VersionId"]
    s3.delete_object(Bucket=source.name, Key="deleted", VersionId=marker)
    own = s3.put_object(Bucket=source.name, Key="overwritten", Body=b"own")["VersionId"]
    s3.delete_object(Bucket=source.name, Key="overwritten", VersionId=own)
    for version in imported:
        s3.delete_object(**version)

    counts, problems = minio.run_import(tenant, source.option)

    assert (counts["versions_copied"], {it["key"] for it in problems}) == (0, set(keys))
    assert minio.run_import(tenant, source.option, "--undelete")[1] == []
    source.assert_same_in(tenant)


def test_an_uncopied_older_write_undoes_no_clients_change(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=False), tenant.client()
    gone, tagged = source.put("gone"), source.put("tagged")
    minio.run_import(tenant, source.option)
    source.put("tagged")
    tags: Any = [{"Key": "state", "Value": "final"}]
    s3.put_object_tagging(**tagged, Tagging={"TagSet": tags})
    assert [it["key"] for it in minio.run_import(tenant, source.option)[1]] == ["tagged"]
    source.put("gone")
    open_buckets(tenant)
    s3.delete_object(**gone)

    counts, problems = minio.run_import(tenant, source.option)

    assert (counts["versions_copied"], {it["key"] for it in problems}) == (0, {"gone", "tagged"})
    assert s3.get_object_tagging(**tagged)["TagSet"] == tags
    assert minio.run_import(tenant, source.option, "--undelete")[1] == []
    source.assert_same_in(tenant)


def test_a_new_hold_is_followed_after_both_stores_lifted_one(minio: Minio, tenant: Tenant) -> None:
    source, s3 = Source(minio, locked=True), tenant.with_new_key("--release-locks").client()
    version = source.put("held", **HELD)
    minio.run_import(tenant, source.option)
    for store in (source.s3, s3):
        store.put_object_legal_hold(**version, LegalHold={"Status": "OFF"})
    counts, problems = minio.run_import(tenant, source.option)
    assert (counts["versions_updated"], problems) == (0, [])
    source.s3.put_object_legal_hold(**version, LegalHold={"Status": "ON"})

    assert minio.run_import(tenant, source.option)[1] == []

    assert s3.get_object_legal_hold(**version)["LegalHold"] == {"Status": "ON"}


def test_what_seaweedfs_took_under_suspended_versioning_is_current(
    weed: Minio, tenant: Tenant
) -> None:
    source = Source(weed, locked=False)
    for status in ("Enabled", "Suspended"):
        config: Any = {"Status": status}
        source.s3.put_bucket_versioning(Bucket=source.name, VersioningConfiguration=config)
        source.put("a", Body=status.encode())

    assert weed.run_import(tenant, source.option, "--verify")[1] == []

    assert tenant.client().get_object(Bucket=source.name, Key="a")["Body"].read() == b"Suspended"


def test_a_history_that_seaweedfs_cuts_short_arrives_whole(weed: Minio, tenant: Tenant) -> None:
    source = Source(weed, locked=True)
    put_all(source, [f"logs/{n}" for n in range(990)])
    for _ in range(30):
        source.put("logs.txt")

    counts, problems = weed.run_import(tenant, source.option)

    assert (problems, counts["versions_copied"]) == ([], 1020)


def from_keyfall(source: Tenant) -> tuple[Minio, dict[str, str]]:
    keys = dict(zip(KEYS, (source.access_key, source.secret_key), strict=True))
    return Minio(source.url, source.client()), keys


def settings_of(tenant: Tenant, bucket: str) -> list[bytes | int]:
    kinds = "versioning object-lock tagging cors lifecycle publicAccessBlock ownershipControls"
    replies = (raw.send_signed(tenant, "GET", f"/{bucket}?{kind}=") for kind in kinds.split())
    return [it.body if it.status == 200 else it.status for it in replies]


def with_every_setting(store: Minio) -> Source:
    source = Source(store, locked=True)
    s3, where = source.s3, dict[str, Any](Bucket=source.name)
    default = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}
    lock: Any = {"ObjectLockEnabled": "Enabled", "Rule": default}
    s3.put_object_lock_configuration(**where, ObjectLockConfiguration=lock)
    s3.put_bucket_tagging(**where, Tagging={"TagSet": [{"Key": "a", "Value": "1"}]})
    cors: Any = {"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]}
    s3.put_bucket_cors(**where, CORSConfiguration=cors)
    s3.put_public_access_block(**where, PublicAccessBlockConfiguration={"BlockPublicAcls": False})
    owner: Any = {"Rules": [{"ObjectOwnership": "BucketOwnerEnforced"}]}
    s3.put_bucket_ownership_controls(**where, OwnershipControls=owner)
    expire_after(source, 9)
    return source


def test_every_setting_arrives_but_in_an_open_bucket_only_with_undelete(tenant: Tenant) -> None:
    store, env = from_keyfall(tenant)
    source, new, live = with_every_setting(store), *(tenant.cluster.new_tenant() for _ in range(2))
    live.client().create_bucket(Bucket=source.name)
    before, wanted = settings_of(live, source.name), settings_of(tenant, source.name)

    assert store.run_import(new, "--final", env=env)[1] == []
    _, problems = store.run_import(live, "--final", env=env)

    assert (settings_of(new, source.name), settings_of(live, source.name)) == (wanted, before)
    assert ["`--undelete`" in it["problem"] for it in problems] == [True] * len(wanted)
    assert store.run_import(live, "--final", "--undelete", env=env)[1] == []
    assert settings_of(live, source.name) == wanted


@pytest.mark.parametrize("is_under_way", [False, True])
def test_a_run_changes_no_tag_lock_or_setting_once_the_bucket_is_open(
    minio: Minio, tenant: Tenant, *, is_under_way: bool
) -> None:
    source, s3 = Source(minio, locked=True), tenant.client()
    version = source.put("a")
    minio.run_import(tenant, source.option)
    tags: Any = {"TagSet": [{"Key": "k", "Value": "v"}]}
    source.s3.put_bucket_tagging(Bucket=source.name, Tagging=tags)
    source.s3.put_object_tagging(**version, Tagging=tags)
    source.s3.put_object_legal_hold(**version, LegalHold={"Status": "ON"})
    before = contents(s3, source.name), settings_of(tenant, source.name)

    def open_at_a_read(path: str) -> None:
        if f"/{source.name}/a" in path:
            open_buckets(tenant, source.option)

    if not is_under_way:
        open_buckets(tenant, source.option)
    with altered(minio, open_at_a_read) as proxy:
        counts, problems = proxy.run_import(tenant, source.option)

    assert (contents(s3, source.name), settings_of(tenant, source.name)) == before
    assert ([it["key"] for it in problems], counts["closed"]) == (["a", None], [])
    assert minio.run_import(tenant, source.option, "--undelete")[1] == []
    source.assert_same_in(tenant)


def test_a_killed_runs_upload_ends_with_the_move_and_a_clients_stays(
    minio: Minio, tenant: Tenant
) -> None:
    s3 = tenant.client()
    s3.create_bucket(Bucket="own")
    s3.create_multipart_upload(Bucket="own", Key="a")

    def uploads(bucket: str) -> int:
        return len(s3.list_multipart_uploads(Bucket=bucket).get("Uploads", []))

    def kill_a_run(source: Source) -> None:
        def is_busy(request: BaseHTTPRequestHandler) -> bool:
            return "Range" in request.headers and refuse(request, 503, "SlowDown")

        source.put_parts("a b+c", [7])
        with meddling(minio, is_busy) as proxy, proxy.begin_import(tenant, source.option) as killed:
            eventually(lambda: source.name in str(s3.list_buckets()) and uploads(source.name) == 1)
            killed.kill()
        source.delete("a b+c")

    finished, opened = Source(minio, locked=False), Source(minio, locked=False)
    kill_a_run(finished)
    kill_a_run(opened)

    assert minio.run_import(tenant, finished.option, "--final")[1] == []
    assert uploads(finished.name) == 0
    open_buckets(tenant)
    assert (uploads(opened.name), uploads("own")) == (0, 1)


def test_the_parts_of_an_object_add_up_though_the_source_does_not_tell_them(
    minio: Minio, tenant: Tenant
) -> None:
    source, s3 = Source(minio, locked=False), tenant.client()
    source.put_parts("parts", [5 * MIB, 7])

    def lacks_parts(request: BaseHTTPRequestHandler) -> bool:
        return "partNumber" in request.path and refuse(request, 501, "NotImplemented")

    with meddling(minio, lacks_parts) as proxy:
        assert proxy.run_import(tenant, source.option)[1] == []

    part = s3.head_object(Bucket=source.name, Key="parts", PartNumber=1)
    assert (part["PartsCount"], part["ContentLength"]) == (1, 5 * MIB + 7)
    [line] = minio.run_import(tenant, source.option, "--verify")[1]
    assert line["problem"].startswith("its parts differ")
    assert minio.run_import(tenant, source.option, "--verify", "--without=parts")[1] == []
    s3.delete_object(Bucket=source.name, Key="parts")
    assert minio.run_import(tenant, source.option, "--verify", "--undelete")[1] == []
    assert s3.head_object(Bucket=source.name, Key="parts", PartNumber=2)["ContentLength"] == 7


@pytest.mark.parametrize("name", ["minio", "weed"])
def test_parts_keep_their_sizes_whatever_numbers_their_upload_skipped(
    name: str, request: pytest.FixtureRequest, tenant: Tenant
) -> None:
    store: Minio = request.getfixturevalue(name)
    source, s3 = Source(store, locked=False), tenant.client()
    sizes = [5 * MIB + 1, 5 * MIB + 2, 5 * MIB + 3, 9]
    numberings = {"gap": [1, 3, 4, 5], "late": [2, 3, 4, 5], "far": [10, 20, 30, 10_000]}
    for key, numbers in numberings.items():
        source.put_parts(key, sizes, numbers)

    assert store.run_import(tenant, source.option, "--verify")[1] == []

    for key in numberings:
        parts = [s3.head_object(Bucket=source.name, Key=key, PartNumber=n) for n in range(1, 5)]
        assert [it["ContentLength"] for it in parts] == sizes


def test_a_list_of_parts_is_read_page_by_page(minio: Minio, tenant: Tenant) -> None:
    source, sizes = Source(minio, locked=False), {1: 5 * MIB + 1, 3: 5 * MIB + 2, 7: 9}
    source.put_parts("parts", list(sizes.values()), list(sizes))

    def lists_one_part(request: BaseHTTPRequestHandler) -> bool:
        if "?attributes" not in request.path:
            return False
        n = min(n for n in sizes if n > int(request.headers["x-amz-part-number-marker"]))
        page = (
            f"<NextPartNumberMarker>{n}</NextPartNumberMarker><Part><Size>{sizes[n]}</Size></Part>"
        )
        request.wfile.write(f"HTTP/1.0 200 OK\r\n\r\n<ObjectParts>{page}</ObjectParts>".encode())
        return True

    with meddling(minio, lists_one_part) as proxy:
        assert proxy.run_import(tenant, source.option, "--verify")[1] == []

    part = tenant.client().head_object(Bucket=source.name, Key="parts", PartNumber=2)
    assert (part["PartsCount"], part["ContentLength"]) == (3, sizes[3])


def lacks_attributes(request: BaseHTTPRequestHandler) -> bool:
    return "?attributes" in request.path and refuse(request, 403, "AccessDenied")


def test_skipped_numbers_stop_no_copy_from_a_source_that_lists_no_parts(
    minio: Minio, tenant: Tenant
) -> None:
    source = Source(minio, locked=False)
    source.put_parts("parts", [5 * MIB, 5 * MIB, 9], [1, 3, 7])

    with meddling(minio, lacks_attributes) as proxy:
        assert proxy.run_import(tenant, source.option, "--verify")[1] == []

    source.assert_same_in(tenant)
    assert (
        tenant.client().head_object(Bucket=source.name, Key="parts", PartNumber=1)["PartsCount"]
        == 1
    )


def ids_in(listing: bytes) -> list[bytes]:
    return re.findall(rb"<VersionId>(.*?)<", listing)


@pytest.mark.parametrize("lists_apart", [False, True])
def test_versions_keep_their_order_whatever_their_dates(
    tenant: Tenant, *, lists_apart: bool
) -> None:
    (store, env), other = from_keyfall(tenant), tenant.cluster.new_tenant()
    source = Source(store, locked=True)
    if lists_apart:
        source.put("a")
    source.delete("a")
    source.put("a")
    source.put("a")

    def listing(of: Tenant, path: str = f"/{source.name}?versions=") -> bytes:
        return raw.send_signed(of, "GET", path).body

    def after_a_step_of_the_clock(path: str) -> bytes | None:
        if "versions" not in path:
            return None
        page = listing(tenant, path)
        for marker in re.findall(rb"<DeleteMarker>.*?</DeleteMarker>", page):
            later = re.sub(rb"<LastModified>\d+", b"<LastModified>2099", marker)
            page = page.replace(marker, b"").replace(b"</List", later + b"</List")
        return page

    with altered(store, after_a_step_of_the_clock) as proxy:
        assert proxy.run_import(other, "--verify", env=env)[1] == []

    assert ids_in(listing(other)) == ids_in(listing(tenant))


def test_versions_that_an_earlier_run_misplaced_are_named_and_can_come_again(
    tenant: Tenant,
) -> None:
    (store, env), other = from_keyfall(tenant), tenant.cluster.new_tenant()
    source, s3 = Source(store, locked=True), other.client()
    ids = [source.put("a")["VersionId"] for _ in range(4)]

    def swapped(path: str) -> bytes | None:
        if "versions" not in path:
            return None
        page = raw.send_signed(tenant, "GET", path).body
        return re.sub(
            rb"(</Version>)(<Version>.*?</Version>)(<Version>.*?</Version>)", rb"\1\3\2", page
        )

    with altered(store, swapped) as proxy:
        proxy.run_import(other, env=env)

    named = [it["version_id"] for it in store.run_import(other, env=env)[1]]

    assert named == ids[1:]
    for version in named:
        s3.delete_object(Bucket=source.name, Key="a", VersionId=version)
    assert store.run_import(other, "--undelete", env=env)[1] == []
    source.assert_same_in(other)


@pytest.mark.parametrize("status", [404, 200])
def test_a_proxys_answer_does_not_pass_for_the_sources(
    minio: Minio, tenant: Tenant, status: int
) -> None:
    source, asked = Source(minio, locked=False), Counter[str]()
    versioning: Any = {"Status": "Enabled"}
    source.s3.put_bucket_versioning(Bucket=source.name, VersioningConfiguration=versioning)
    source.put("a")
    source.put_parts("a", [5 * MIB, 7])
    rule = expire_after(source, 9)

    def has_no_route(request: BaseHTTPRequestHandler) -> bool:
        """A 404 for the first of each request, or an empty page in place of the versioning."""
        asked[request.path] += 1
        is_hit = asked[request.path] == 1 and (status == 404 or "versioning" in request.path)
        if is_hit:
            request.wfile.write(f"HTTP/1.0 {status} No\r\n\r\n".encode())
        return is_hit

    with meddling(minio, has_no_route) as proxy:
        counts, problems = proxy.run_import(tenant, source.option, "--final")

    if status == 200:
        assert "repeat the run" in str(problems)
        assert counts["closed"] == [source.name]
    else:
        source.assert_same_in(tenant)
        s3 = tenant.client()
        assert s3.get_bucket_lifecycle_configuration(Bucket=source.name)["Rules"] == [rule]
        assert s3.head_object(Bucket=source.name, Key="a", PartNumber=2)["ContentLength"] == 7


@pytest.mark.parametrize(
    ("algorithm", "kind"),
    [("SHA256", "COMPOSITE"), ("CRC32", "COMPOSITE"), ("CRC32", "FULL_OBJECT")],
)
def test_an_object_in_parts_keeps_its_checksum_or_is_named(
    tenant: Tenant, algorithm: str, kind: str
) -> None:
    (store, env), (new, earlier) = from_keyfall(tenant), [tenant.cluster.new_tenant() for _ in "12"]
    source = Source(store, locked=False)
    where: Any = {"Bucket": source.name, "Key": "a"}
    upload = where | {"ChecksumAlgorithm": algorithm, "ChecksumType": kind}
    target = f"/{source.name}/a?uploadId={source.s3.create_multipart_upload(**upload)['UploadId']}"
    parts = ""
    for number, size in enumerate([5 * MIB, 7], 1):
        sent = raw.send_signed(tenant, "PUT", f"{target}&partNumber={number}", {}, bytes(size))
        parts += (
            f"<Part><PartNumber>{number}</PartNumber><ETag>{sent.headers['etag']}</ETag></Part>"
        )
    completion = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
    assert raw.send_signed(tenant, "POST", target, {}, completion).status == 200

    assert store.run_import(new, "--verify", env=env)[1] == []
    assert store.run_import(earlier, "--without=checksum", env=env)[1] == []

    ours, theirs = (
        it.head_object(**where, ChecksumMode="ENABLED") for it in (new.client(), source.s3)
    )
    for name in (f"Checksum{algorithm}", "ChecksumType"):
        assert ours.get(name) == theirs.get(name, "none")
    [line] = store.run_import(earlier, env=env)[1]
    assert line["problem"].startswith("its checksum differs")


def test_no_new_copy_is_advised_for_a_checksum_that_none_can_have(
    minio: Minio, tenant: Tenant
) -> None:
    source = Source(minio, locked=False)
    for key, numbers in {"parts": [1, 2, 3], "untold": [1, 3, 7]}.items():
        source.put_parts(key, [5 * MIB, 5 * MIB, 9], numbers, ChecksumAlgorithm="SHA256")
    # MinIO's copy has one part, and the composite checksum of the original.
    source.s3.copy_object(Bucket=source.name, Key="copy", CopySource=f"{source.name}/parts")

    line = "it was copied without its checksum. To accept that, give `--without checksum`"
    with meddling(minio, lacks_attributes) as proxy:
        for options in ([], ["--verify"]):
            problems = proxy.run_import(tenant, source.option, *options)[1]
            assert {it["key"]: it["problem"] for it in problems} == {"copy": line, "untold": line}
        assert proxy.run_import(tenant, source.option, "--without=checksum", "--final")[1] == []
    source.assert_same_in(tenant)


def test_a_later_run_follows_a_change_to_compliance(minio: Minio, tenant: Tenant) -> None:
    source = Source(minio, locked=True)
    version = source.put("a", **retained("GOVERNANCE", 5000))
    minio.run_import(tenant, source.option)
    stronger: Any = {"Mode": "COMPLIANCE", "RetainUntilDate": after(9000)}
    source.s3.put_object_retention(**version, Retention=stronger, BypassGovernanceRetention=True)

    assert minio.run_import(tenant, source.option)[1] == []

    assert tenant.client().get_object_retention(**version)["Retention"] == stronger


def test_an_encrypted_folder_arrives_from_a_versioned_bucket(minio: Minio, tenant: Tenant) -> None:
    source = Source(minio, locked=True)
    for key, body in {"empty/": b"", "full/": b"text"}.items():
        source.put(key, Body=body, ServerSideEncryption="AES256")

    counts, problems = minio.run_import(tenant, source.option, "--verify", "--final")

    assert (problems, counts["versions_verified"]) == ([], 2)
    assert tenant.client().get_object(Bucket=source.name, Key="full/")["Body"].read() == b"text"


def test_the_first_request_is_repeated_too(tenant: Tenant) -> None:
    (store, env), paths = from_keyfall(tenant), list[str]()
    Source(store, locked=False).put("a")

    def cut_the_first(request: BaseHTTPRequestHandler) -> bool:
        paths.append(request.path)
        return len(paths) == 1

    with meddling(store, cut_the_first) as proxy:
        counts, problems = proxy.run_import(tenant.cluster.new_tenant(), env=env)

    assert (problems, counts["versions_copied"]) == ([], 1)
