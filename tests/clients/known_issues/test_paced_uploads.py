"""Uploads of a tenant that has a low rate of bytes."""

from __future__ import annotations

import socket
from contextlib import closing

import raw
from cluster import MIB

from .faults import fix_receive_buffers
from .lab import Lab
from .scenes import acme
from .verdicts import expect, open_bug, require

BYTES_PER_S = 20_000
# It stands in for the 60 s of the AWS CLI.
READ_TIMEOUT_S = 3


@open_bug("paced-upload-outlasts-read-timeout")
def test_a_paced_upload_is_answered_soon_after_its_client_has_sent_it(lab: Lab) -> None:
    fix_receive_buffers(MIB)  # The node's socket takes the whole body at once.
    tenant = acme(lab).tenant
    lab.order("tenant", "quota", "acme", "--bytes-per-s", str(BYTES_PER_S))
    headers = raw.sign(tenant, "PUT", "/data/key")

    with closing(raw.connect(tenant)) as connection:
        connection.connect()
        # Only what the node has taken may count as sent.
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        connection.request("PUT", "/data/key", bytes(10 * BYTES_PER_S), headers)
        connection.sock.settimeout(READ_TIMEOUT_S)
        try:
            is_in_time = bool(connection.sock.recv(1, socket.MSG_PEEK))
        except TimeoutError:
            is_in_time = False
        connection.sock.settimeout(60)
        require(connection.getresponse().status == 200, "a patient client fails too")

    expect(is_in_time, "the client would have hung up, and sent it all again")
