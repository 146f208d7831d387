"""A node with tight limits, against clients that are slow, idle or greedy, or with no lease."""

from __future__ import annotations

import http.client
import os
import re
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, closing
from typing import TYPE_CHECKING

import pytest

import raw
from cluster import MIB, Cluster, Tenant

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

CONNECTIONS = 50
LIMITS = f"""[s3.limits]
connections = {CONNECTIONS}
buffer_memory = "32 MiB"
client_timeout = "10s"
idle_timeout = "500000000000y"
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.running(tmp_path_factory.mktemp("tight") / "cluster", tls=False) as running:
        for path in running.directory.glob("nodes/*/keyfall.toml"):
            if "[s3]" in (config := path.read_text()):
                path.write_text(re.sub(r"\[s3\.limits\][^[]*", "", config) + LIMITS)
        running.restart()
        yield running
    shutil.rmtree(running.directory)


def stalled_upload(tenant: Tenant) -> http.client.HTTPConnection:
    connection = raw.connect(tenant)
    headers = raw.sign(tenant, "PUT", "/data/stalled", {"Content-Length": str(100 * MIB)})
    connection.request("PUT", "/data/stalled", b"only the start", headers)
    return connection


def code_of(connection: http.client.HTTPConnection) -> str | None:
    with closing(connection):
        response = connection.getresponse()
        return raw.Answer(response.status, response.read()).code


def test_a_greedy_tenant_is_slowed_down_and_another_is_served(tenant: Tenant, s3: S3Client) -> None:
    modest, body = tenant.cluster.new_tenant(), os.urandom(MIB)
    modest.client().create_bucket(Bucket="data")
    with ThreadPoolExecutor(20) as pool:
        answers = as_completed([pool.submit(code_of, stalled_upload(tenant)) for _ in range(20)])
        assert next(answers).result() == "SlowDown"
        assert raw.send_signed(modest, "PUT", "/data/a", body=body).status == 200
        assert raw.send_signed(modest, "GET", "/data/a").body == body
        assert {answer.result() for answer in answers} == {"SlowDown", "RequestTimeout"}
    # The stalled uploads have given their memory back.
    s3.put_object(Bucket="data", Key="a", Body=body * 8)


def test_a_slow_download_holds_the_memory_of_one_chunk(tenant: Tenant, s3: S3Client) -> None:
    """The tenant's 25 MiB hold 16 chunks and the 8 MiB for reading ahead, but not 16 times two."""
    body = os.urandom(12 * MIB)
    s3.put_object(Bucket="data", Key="large", Body=body)
    with ExitStack() as stack, ThreadPoolExecutor(16) as pool:
        connections = [stack.enter_context(closing(raw.connect(tenant))) for _ in range(16)]
        unread = []
        for connection in connections:
            connection.request("GET", "/data/large", headers=raw.sign(tenant, "GET", "/data/large"))
            unread.append(connection.getresponse())
        assert [response.status for response in unread] == [200] * 16
        assert all(pool.map(lambda response: response.read() == body, unread))


def begin(
    stack: ExitStack, tenant: Tenant, method: str, path: str, headers: raw.Headers
) -> http.client.HTTPConnection:
    connection = stack.enter_context(closing(raw.connect(tenant)))
    connection.request(method, path, headers=raw.sign(tenant, method, path, headers))
    return connection


def fill_buffers(stack: ExitStack, tenant: Tenant) -> list[http.client.HTTPConnection]:
    """Begins uploads that hold all of the tenant's 25 MiB."""
    expect = {"Expect": "100-continue"}
    hogs = [
        begin(stack, tenant, "PUT", "/data/hog", {"Content-Length": str(size * MIB), **expect})
        for size in [4] * 6 + [1]
    ]
    assert all(b"100 Continue" in hog.sock.recv(100) for hog in hogs)
    return hogs


@pytest.mark.usefixtures("s3")
def test_a_listing_that_waits_for_memory_ends_with_its_access_key(tenant: Tenant) -> None:
    """The revocation ends the uploads too, and so frees the memory."""
    second = tenant.with_new_key()
    with ExitStack() as stack:
        fill_buffers(stack, second)
        listing = begin(stack, second, "GET", "/data", {})
        time.sleep(0.3)
        tenant.cluster.admin("access-key", "revoke", tenant.name, second.access_key, "--yes")
        # On a slow machine the listing gives up first.
        assert code_of(listing) in {"InvalidAccessKeyId", "SlowDown"}


def test_more_copies_than_fit_in_memory_take_turns(tenant: Tenant, s3: S3Client) -> None:
    """None may hold the memory for its writes while it waits for that for its reads."""
    s3.put_object(Bucket="data", Key="source", Body=os.urandom(MIB))

    with ExitStack() as stack:
        hogs = fill_buffers(stack, tenant)
        source = {"X-Amz-Copy-Source": "data/source"}
        copies = [begin(stack, tenant, "PUT", f"/data/{n}", source) for n in range(30)]
        time.sleep(0.3)
        for hog in hogs:
            hog.close()
        # The first answer is a copy that is done, and not one that has given up.
        with ThreadPoolExecutor(len(copies)) as pool:
            answers = as_completed([pool.submit(code_of, copy) for copy in copies])
            assert next(answers).result() is None


def test_listings_that_are_not_read_count_as_buffers(tenant: Tenant, s3: S3Client) -> None:
    """Each answer has 5 MB, which is more than a socket takes, and the tenant has 25 MiB."""
    keys = [f"{n:04}" + "&" * 1020 for n in range(1000)]
    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(lambda key: s3.put_object(Bucket="data", Key=key), keys))
    with ExitStack() as stack:
        statuses = set()
        for _ in range(8):
            connection = stack.enter_context(closing(raw.connect(tenant)))
            connection.request("GET", "/data", headers=raw.sign(tenant, "GET", "/data"))
            statuses.add(stack.enter_context(connection.getresponse()).status)
        assert statuses == {200, 503}
    assert s3.list_objects_v2(Bucket="data")["KeyCount"] == 1000


@pytest.mark.usefixtures("s3")
def test_idle_connections_close_for_a_working_one(tenant: Tenant) -> None:
    with ExitStack() as stack:
        idle = [stack.enter_context(closing(raw.connect(tenant))) for _ in range(2 * CONNECTIONS)]
        for connection in idle:
            connection.connect()
        assert raw.send_signed(tenant, "GET", "/data").status == 200
        assert idle[0].sock.recv(1) == b""
        # The newest is still open, so it was not the timeout that closed the others.
        idle[-1].request("GET", "/data", headers=raw.sign(tenant, "GET", "/data"))
        assert idle[-1].getresponse().status == 200


def test_a_client_that_never_finishes_its_headers_is_dropped(tenant: Tenant) -> None:
    with closing(raw.connect(tenant)) as connection:
        connection.send(b"GET / HTTP/1.1\r\nHost: ")
        assert connection.sock.recv(100) == b""


@pytest.mark.usefixtures("s3")
def test_a_node_without_a_lease_serves_nobody(tenant: Tenant) -> None:
    """It could not know that an access key has been revoked."""
    cluster = tenant.cluster
    try:
        for node in cluster.nodes():
            if node["role"] == "key":
                cluster.dev("stop", node["name"])
        deadline = time.monotonic() + 60
        while (answer := raw.send_signed(tenant, "GET", "/data")).status == 200:
            assert time.monotonic() < deadline
            time.sleep(0.2)
        assert answer.code == "ServiceUnavailable"
        assert b"cut off" in answer.body
    finally:
        cluster.restart()
    assert raw.send_signed(tenant, "GET", "/data").status == 200


@pytest.mark.parametrize("seconds", [5, 30])
def test_a_download_waits_out_a_gap_in_the_lease(
    tenant: Tenant, s3: S3Client, seconds: int
) -> None:
    body = os.urandom(24 * MIB)
    s3.put_object(Bucket="data", Key="key", Body=body)
    voters = [node["pid"] for node in tenant.cluster.nodes() if node["role"] == "key"]
    with closing(raw.connect(tenant)) as connection, ThreadPoolExecutor(1) as pool:
        connection.request("GET", "/data/key", headers=raw.sign(tenant, "GET", "/data/key"))
        response, start = connection.getresponse(), b""
        try:
            for pid in voters:
                os.kill(pid, signal.SIGSTOP)
            while raw.send_signed(tenant, "GET", "/data").status == 200:
                start += response.read(MIB // 4)
                time.sleep(0.5)
            rest = pool.submit(response.read)
            time.sleep(seconds)
        finally:
            for pid in voters:
                os.kill(pid, signal.SIGCONT)
        assert start + rest.result() == body
