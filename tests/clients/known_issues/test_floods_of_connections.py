"""New connections come faster than a gateway can shake hands."""

from __future__ import annotations

import os
import select
import signal
import socket
import ssl
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

import raw

from .lab import Lab
from .scenes import found_with
from .verdicts import expect, require

FLOOD = 900


def client_hello() -> bytes:
    sent = ssl.MemoryBIO()
    client = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="a")
    with suppress(ssl.SSLWantReadError):
        client.do_handshake()
    return sent.read()


@pytest.mark.parametrize("is_connected", [True, False])
def test_a_request_does_not_wait_for_a_floods_handshakes(lab: Lab, is_connected: bool) -> None:
    """The flood comes while the gateway is frozen, so all of it is ahead of the request."""
    found_with(lab, "--tls", env={"TOKIO_WORKER_THREADS": "1"})
    tenant = replace(lab, tls=True).new_tenant()
    require(raw.send_signed(tenant, "PUT", "/data").status == 200, "no bucket")
    gateway, url, hello = lab.process("storage-1"), urlsplit(tenant.url), client_hello()
    require(gateway["s3_url"] == tenant.url, "another gateway")

    with ExitStack() as stack:
        quiet = stack.enter_context(closing(raw.connect(tenant)))
        quiet.source_address = ("127.0.0.2", 0)  # type: ignore[attr-defined]

        def ask() -> None:
            quiet.request("HEAD", "/data", None, raw.sign(tenant, "HEAD", "/data"))

        if is_connected:
            ask()
            quiet.getresponse().read()
        address, answered = (url.hostname, url.port), select.poll()
        flood = [stack.enter_context(socket.create_connection(address, 5)) for _ in range(FLOOD)]
        # The gateway accepts in order, so it then has them all.
        require(raw.send_signed(tenant, "HEAD", "/data").status == 200, "it does not serve")
        os.kill(gateway["pid"], signal.SIGSTOP)
        try:
            for link in flood:
                link.sendall(hello)
                answered.register(link, select.POLLIN)
            if is_connected:
                ask()
        finally:
            os.kill(gateway["pid"], signal.SIGCONT)
        if not is_connected:
            ask()
        status = quiet.getresponse().status
        ahead = len(answered.poll(0))

    require(status == 200, f"the request got {status}")
    expect(ahead < FLOOD / 2, f"{ahead} of {FLOOD} handshakes went first")
