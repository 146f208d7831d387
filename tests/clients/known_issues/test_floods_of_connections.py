"""New connections come faster than a gateway can shake hands."""

from __future__ import annotations

import os
import signal
import socket
import ssl
import struct
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

import raw

from .lab import Lab
from .scenes import found_with
from .verdicts import expect, require

FLOOD = 900
SO_TIMESTAMP = 29


def client_hello() -> bytes:
    sent = ssl.MemoryBIO()
    client = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="a")
    with suppress(ssl.SSLWantReadError):
        client.do_handshake()
    return sent.read()


def stamping(link: socket.socket) -> socket.socket:
    link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    link.settimeout(60)
    return link


def answered_at(link: socket.socket) -> tuple[int, ...]:
    """By the kernel, since this process may get its core late."""
    _, [(_, _, stamp)], _, _ = link.recvmsg(1, 64, socket.MSG_PEEK)
    return struct.unpack("ll", stamp)


@pytest.mark.parametrize("quiet", ["request", "handshake"])
def test_a_client_does_not_wait_for_a_floods_handshakes(lab: Lab, quiet: str) -> None:
    """The flood comes while the gateway is frozen, so all of it is ahead of that client."""
    found_with(lab, "--tls", env={"TOKIO_WORKER_THREADS": "1"})
    tenant = replace(lab, tls=True).new_tenant()
    gateway, url, hello = lab.process("storage-1"), urlsplit(tenant.url), client_hello()
    require(gateway["s3_url"] == tenant.url, "another gateway")

    with ExitStack() as stack:

        def connect(source: str) -> socket.socket:
            link = socket.create_connection((url.hostname, url.port), 5, (source, 0))
            return stamping(stack.enter_context(link))

        flood = [connect("127.0.0.1") for _ in range(FLOOD)]
        # Several, since one address in 256 shares the flood's turns.
        newcomers = [connect(f"127.0.0.{host}") for host in (2, 3, 4)]
        # The gateway accepts in order, so after this answer it has them all.
        client = stack.enter_context(closing(raw.connect(tenant)))
        client.request("GET", "/", None, raw.sign(tenant, "GET", "/"))
        client.getresponse().read()
        under_tls = socket.fromfd(client.sock.fileno(), socket.AF_INET, socket.SOCK_STREAM)
        stamping(stack.enter_context(under_tls))
        os.kill(gateway["pid"], signal.SIGSTOP)
        try:
            for link in flood + newcomers:
                link.sendall(hello)
            client.request("GET", "/", None, raw.sign(tenant, "GET", "/"))
        finally:
            os.kill(gateway["pid"], signal.SIGCONT)
        answer = min(map(answered_at, [under_tls] if quiet == "request" else newcomers))
        ahead = sum(answered_at(link) < answer for link in flood)
        require(client.getresponse().status == 200, "the request fails")

    expect(ahead < FLOOD / 2, f"{ahead} of {FLOOD} handshakes went first")
