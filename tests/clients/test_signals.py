"""A node that is reloaded or stopped under its clients."""

from __future__ import annotations

import os
import re
import shutil
import signal
import ssl
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import closing
from typing import TYPE_CHECKING
from urllib.parse import urlsplit

import pytest

import raw
from cluster import Cluster, Tenant, eventually, run

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client


def write_certificate(cluster: Cluster, days: int) -> str:
    """Gives the second node a certificate that is not the cluster's, and returns it."""
    pem = run(
        *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=s3.test"),
        *("-days", str(days), "-keyout", cluster.directory / "s3.key"),
    )
    key = (cluster.directory / "s3.key").read_text()
    (cluster.directory / "nodes/storage-2/s3.pem").write_text(pem + key)
    return pem


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.running(tmp_path_factory.mktemp("signals") / "cluster", tls=True) as running:
        first, second = (running.directory / f"nodes/storage-{n}/keyfall.toml" for n in (1, 2))
        first.write_text(first.read_text().replace('timeout = "30s"', 'timeout = "2s"'))
        second.write_text(second.read_text().replace("[s3]", '[s3]\ncertificate = "s3.pem"'))
        write_certificate(running, days=1)
        running.restart()
        yield running
    shutil.rmtree(running.directory)


def probe(cluster: Cluster, node: int, path: str) -> str:
    trust = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    try:
        answer = urllib.request.urlopen(cluster.nodes()[node]["admin_url"] + path, context=trust)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        return str(answer.read().decode())


def test_the_s3_certificate_is_reloaded_and_watched(cluster: Cluster) -> None:
    def days_left() -> int:
        found = re.search(
            r"\nkeyfall_s3_certificate_seconds_left (\d+)", probe(cluster, 1, "/metrics")
        )
        assert found
        return round(int(found[1]) / 86_400)

    assert days_left() == 1
    renewed = write_certificate(cluster, days=90)
    cluster.dev("reload")
    address = ("127.0.0.1", urlsplit(cluster.urls()[1]).port or 0)
    eventually(lambda: ssl.get_server_certificate(address) == renewed)
    assert days_left() == 90


def test_an_idle_connection_outlasts_the_timeout_for_slow_clients(tenant: Tenant) -> None:
    with closing(raw.connect(tenant)) as connection:
        for pause in (3, 0):
            connection.request("GET", "/", headers=raw.sign(tenant, "GET", "/"))
            assert b"ListAllMyBuckets" in connection.getresponse().read()
            time.sleep(pause)


def test_a_stop_says_so_and_lets_a_transfer_finish(tenant: Tenant, s3: S3Client) -> None:
    cluster, piece, pieces = tenant.cluster, os.urandom(1 << 17), 16
    headers = raw.sign(tenant, "PUT", "/data/slow", {"Content-Length": str(pieces * len(piece))})
    with closing(raw.connect(tenant)) as connection:
        connection.request("PUT", "/data/slow", piece, headers)
        os.kill(cluster.nodes()[0]["pid"], signal.SIGTERM)
        eventually(lambda: "stopping" in probe(cluster, 0, "/readyz"))
        for _ in range(pieces - 1):
            time.sleep(0.5)
            connection.send(piece)
        assert connection.getresponse().status == 200
    eventually(lambda: cluster.nodes()[0]["pid"] is None)
    other = tenant.client(cluster.urls()[2])
    assert other.get_object(Bucket="data", Key="slow")["Body"].read() == piece * pieces
    cluster.dev("start", "storage-1", "--no-wait")
    cluster.dev("reload")
    eventually(lambda: probe(cluster, 0, "/readyz") == "ready\n")


def test_a_stop_gives_a_load_balancer_time_to_notice(tenant: Tenant) -> None:
    """HAProxy takes a node out after three failed checks, two seconds apart."""
    cluster = tenant.cluster
    assert probe(cluster, 0, "/readyz").startswith("ready")
    noticed = time.time() + 6
    os.kill(cluster.nodes()[0]["pid"], signal.SIGTERM)
    while time.time() < noticed:
        answer = raw.send_signed(tenant, "GET", "/")
        assert answer.status == 200
    assert answer.headers["connection"] == "close"
    eventually(lambda: cluster.nodes()[0]["pid"] is None)
    cluster.dev("start", "storage-1")


def test_a_node_that_restarts_itself_survives_every_reload(cluster: Cluster) -> None:
    node = cluster.directory / "nodes/storage-4"
    cluster.dev("stop", "storage-4")
    shutil.rmtree(node / "data/catalog/1/raft")
    cluster.dev("start", "storage-4", "--no-wait")
    eventually(lambda: cluster.nodes()[3]["pid"] is not None)
    pid, deadline = cluster.nodes()[3]["pid"], time.time() + 60
    while not (node / "data/catalog/2").exists():
        assert time.time() < deadline
        os.kill(pid, signal.SIGHUP)
        time.sleep(0.0002)
    assert cluster.nodes()[3]["pid"] == pid
