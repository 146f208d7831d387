"""The HAProxy config that Keyfall ships, with a real HAProxy."""

from __future__ import annotations

import csv
import hashlib
import http.client
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import replace
from functools import partial
from http.client import HTTPSConnection
from itertools import product
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

import raw
from cluster import MIB, Tenant, run

from .lab import STORAGE, Lab, in_parallel
from .verdicts import need, require, within

SHIPPED = Path(__file__).parents[3] / "deploy/haproxy.cfg"
PORT, STATS_PORT = 8443, 8404
BALANCER, CLIENT = "127.0.0.2", "127.0.0.7"
NAME = "objects.example.com"
WORKERS = 4


def port(lab: Lab, name: str, url: str) -> int:
    return int(urlsplit(lab.process(name)[url]).port)


def nodes_in_use() -> set[str]:
    with socket.create_connection(("127.0.0.1", STATS_PORT)) as stats:
        stats.sendall(b"show stat\n")
        rows = list(csv.DictReader(stats.makefile()))
    return {it["svname"] for it in rows if it["status"].startswith("UP")} & set(STORAGE)


@contextmanager
def haproxy(
    lab: Lab, ends_tls: bool, stranger: tuple[int, int] | None = None, host: str = NAME
) -> Iterator[None]:
    """The shipped file, with this cluster's nodes in place of its examples.

    `stranger` is the ports of a server that is listed as `storage-1`, and must not be used.
    """
    program = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin")
    need(program, "HAProxy")
    config = re.sub(r" *server s\d .*\n", "", SHIPPED.read_text())
    for name in STORAGE:
        s3, admin = port(lab, name, "s3_url"), port(lab, name, "admin_url")
        if stranger and name == "storage-1":
            s3, admin = stranger
        config += f"    server {name} 127.0.0.1:{s3} port {admin} source {BALANCER}\n"
    config += f"global\n    stats socket 127.0.0.1:{STATS_PORT}\n"
    (file := lab.scratch / "haproxy.cfg").write_text(config)
    env = {"KEYFALL_BIND": f"127.0.0.1:{PORT}", "KEYFALL_CA": str(lab.directory / "ca.pem")}
    env["KEYFALL_NAME"] = host
    if ends_tls:
        env["KEYFALL_CERTIFICATE"] = str(lab.home("storage-1") / "identity/node.pem")
    # The usual limit of open files is too low for the shipped `maxconn`.
    with subprocess.Popen([str(program), "-db", "-n", "400", "-f", file], env=env) as process:
        try:
            usable = set(STORAGE[1:] if stranger else STORAGE)
            assert within(20, lambda: nodes_in_use() == usable), nodes_in_use()
            yield
        finally:
            process.kill()


def found(lab: Lab, host: str = NAME) -> Tenant:
    run(
        *(os.environ["KEYFALL"], "init", "--dir", lab.directory, "--data-dir", "data"),
        *("--key", *["127.0.0.1"] * 3, "--storage", *[f"127.0.0.1@{zone}" for zone in "abc"]),
        # A node that stalls for longer than its lease refuses the requests that it holds.
        "--set=lease=30s",
        f"--s3-host={host}",
    )
    for config in map(lab.config, STORAGE):
        listed = f'[s3]\nproxy_protocol_from = ["{BALANCER}"]\n'
        config.write_text(config.read_text().replace("[s3]\n", listed))
    lab.up()
    return replace(replace(lab, tls=True).bucket("acme").tenant, url=f"https://127.0.0.1:{PORT}")


def connect(tenant: Tenant) -> HTTPSConnection:
    trust = ssl.create_default_context(cafile=tenant.ca)
    return HTTPSConnection("127.0.0.1", PORT, source_address=(CLIENT, 0), context=trust)


def send(connection: HTTPSConnection, tenant: Tenant, method: str, key: str, body: bytes) -> bytes:
    """It is never repeated. The header must not be believed, since the client has set it."""
    headers = raw.sign(tenant, method, f"/data/{key}") | {"X-Forwarded-For": "192.0.2.66"}
    connection.request(method, f"/data/{key}", body, headers)
    response = connection.getresponse()
    answer = response.read()
    assert response.status == 200, answer
    return answer


@contextmanager
def load(tenant: Tenant, *, writes: bool) -> Iterator[None]:
    """Each worker keeps its connection. All run as this is entered, and as it is left."""
    running, ending = threading.Semaphore(0), threading.Event()

    def work(key: str) -> None:
        body, is_last = os.urandom(20_000), False
        with closing(connect(tenant)) as connection:
            try:
                send(connection, tenant, "PUT", key, body)
            finally:
                running.release()
            while not is_last:
                is_last = ending.wait(0.02)
                if writes:
                    send(connection, tenant, "PUT", key, body := os.urandom(20_000))
                assert send(connection, tenant, "GET", key, b"") == body

    with ThreadPoolExecutor(WORKERS) as pool:
        workers = [pool.submit(work, str(number)) for number in range(WORKERS)]
        try:
            for _ in workers:
                running.acquire()
            yield
        finally:
            ending.set()
        for worker in workers:
            worker.result()


@pytest.mark.time_limit(300)
@pytest.mark.parametrize("ends_tls", [False, True])
def test_a_rolling_restart_fails_no_request(lab: Lab, ends_tls: bool) -> None:
    tenant = found(lab)
    with haproxy(lab, ends_tls), load(tenant, writes=True):
        for name in STORAGE:
            lab.dev("stop", name)
            assert name not in nodes_in_use()
            lab.dev("start", name)
            lab.settle()
            require(within(20, lambda: nodes_in_use() == set(STORAGE)), "it is not in use")

    addresses = {
        (it.get("operation") == "CreateBucket", it.get("address")) for it in tenant.access_log()
    }
    assert addresses == {(True, "127.0.0.1"), (False, CLIENT)}


@pytest.mark.parametrize("ends_tls", [False, True])
def test_a_stalled_gateway_fails_no_read_and_gets_no_new_client(lab: Lab, ends_tls: bool) -> None:
    tenant, stalled = found(lab), lab.process("storage-2")["pid"]

    def visit(number: int) -> None:
        with closing(connect(tenant)) as connection:
            send(connection, tenant, "PUT", f"new-{number}", b"new")

    with haproxy(lab, ends_tls), load(tenant, writes=False):
        os.kill(stalled, signal.SIGSTOP)
        try:
            assert within(20, lambda: "storage-2" not in nodes_in_use())
            in_parallel(visit, range(12))
        finally:
            os.kill(stalled, signal.SIGCONT)
        assert within(40, lambda: "storage-2" in nodes_in_use())


@pytest.mark.parametrize("ends_tls", [False, True])
def test_each_upload_of_a_real_client_gets_its_own_answer(lab: Lab, ends_tls: bool) -> None:
    """Every pair of uploads shares a connection, if the first leaves it open."""
    plain = Config(
        request_checksum_calculation="when_required",
        retries={"total_max_attempts": 1},
        read_timeout=20,
    )
    s3, wrong_md5 = found(lab).client(config=plain), "A" * 22 + "=="

    def upload(size: int, refusal: str | None) -> None:
        body, bucket = os.urandom(size), "absent" if refusal == "NoSuchBucket" else "data"
        digest: Any = {"ContentMD5": wrong_md5} if refusal == "BadDigest" else {}
        put = partial(s3.put_object, Bucket=bucket, Key="a", Body=body, **digest)
        if refusal:
            with pytest.raises(ClientError, match=refusal):
                put()
        else:
            assert put().get("ETag") == f'"{hashlib.md5(body).hexdigest()}"'

    kinds = list(product([0, 1000, 5 * MIB], [None, "NoSuchBucket", "BadDigest"]))
    with haproxy(lab, ends_tls):
        for first, second in product(kinds, kinds):
            upload(*first)
            upload(*second)


def test_an_object_with_as_many_headers_as_a_node_takes_reads_back(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(http.client, "_MAXHEADERS", 200)
    tenant, metadata = found(lab), {f"x-amz-meta-{number}": "1" for number in range(94)}
    with haproxy(lab, ends_tls=True):
        assert raw.send_signed(tenant, "PUT", "/data/a", metadata, b"a").status == 200
        assert raw.send_signed(tenant, "GET", "/data/a").headers.items() >= metadata.items()


@pytest.mark.parametrize("ends_tls", [False, True])
def test_a_server_without_the_nodes_name_is_not_used(lab: Lab, ends_tls: bool) -> None:
    """A key node is ready, and has a certificate from the same CA."""
    tenant, of_key_node = found(lab), port(lab, "key-1", "admin_url")
    with haproxy(lab, ends_tls, stranger=(of_key_node, of_key_node)):
        for _ in range(6):
            assert raw.send_signed(tenant, "PUT", "/data/a", body=b"a").status == 200


@pytest.mark.parametrize("address", [BALANCER, "::1"])
def test_the_s3_host_may_be_an_address(lab: Lab, address: str) -> None:
    tenant = found(lab, address)
    with haproxy(lab, ends_tls=True, host=address):
        assert raw.send_signed(tenant, "PUT", "/data/a", body=b"a").status == 200


def test_only_a_listed_address_may_name_a_client_and_it_must(lab: Lab) -> None:
    found(lab)
    header = b"PROXY TCP4 192.0.2.66 127.0.0.1 1 2\r\n"
    trust = ssl.create_default_context(cafile=lab.directory / "ca.pem")

    def shakes_hands(source: str, first: bytes) -> bool:
        node = ("127.0.0.1", port(lab, "storage-1", "s3_url"))
        with socket.create_connection(node, source_address=(source, 0)) as connection:
            connection.sendall(first)
            try:
                trust.wrap_socket(connection, server_hostname="127.0.0.1").close()
            except OSError:
                return False
        return True

    def has_logged(text: str) -> bool:
        return text in lab.log("storage-1")

    assert shakes_hands(BALANCER, header)
    assert shakes_hands(CLIENT, b"")
    assert not shakes_hands(CLIENT, header)
    assert not shakes_hands(BALANCER, b"")
    for mistake in ("began with a PROXY header", "began with no PROXY header"):
        assert within(10, partial(has_logged, mistake))
