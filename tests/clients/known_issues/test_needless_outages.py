"""Service that stops after faults which it should outlast."""

from __future__ import annotations

import os
import signal
import socket
import ssl
import subprocess
import time
from contextlib import suppress
from urllib.parse import urlsplit

import pytest

from .lab import STORAGE, Lab
from .scenes import problems
from .test_keys_and_dates import begin
from .verdicts import expect, expect_end, require, within

pytestmark = pytest.mark.time_limit(300)

BALANCER = "127.0.0.9"
# Version 2, for a connection of the balancer's own.
PROXY_HEADER = b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0"
LONGER_THAN_ORPHANS_ARE_KEPT_S = 610


def test_a_health_check_may_begin_with_a_proxy_header(lab: Lab) -> None:
    lab.plan()
    config = lab.config("storage-1")
    listed = f'[s3]\nproxy_protocol_from = ["{BALANCER}"]\n'
    config.write_text(config.read_text().replace("[s3]\n", listed))
    lab.up()
    port = urlsplit(lab.process("storage-1")["admin_url"]).port
    trust = ssl.create_default_context(cafile=lab.directory / "ca.pem")

    def passes(header: bytes) -> bool:
        with socket.create_connection(("127.0.0.1", port), 30, (BALANCER, 0)) as link:
            link.sendall(header)
            with suppress(OSError), trust.wrap_socket(link, server_hostname="127.0.0.1") as tls:
                tls.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
                return b" 200 " in tls.recv(100)
        return False

    require(within(30, lambda: passes(b"")), "the node is not ready")

    expect(passes(PROXY_HEADER), "the check of a ready node fails")


def test_no_eviction_stops_ranges_unasked(lab: Lab) -> None:
    """The new nodes are frozen within their leases, so that no range can move to them."""
    lab.found("lease=40s")
    bucket, newcomers = lab.bucket("acme").through("storage-3"), ("storage-4", "storage-5")
    for name in STORAGE[1:]:
        lab.dev("stop", name)
    with begin(lab, "dev", "add", "--count", "2", "--dir", str(lab.directory)) as adding:
        have_joined = within(60, lambda: all(lab.member(name)["up"] for name in newcomers))
        adding.kill()  # It would wait until they serve.
    require(have_joined, "the cluster did not grow")
    new = [lab.process(name)["pid"] for name in newcomers]
    for process in new:
        os.kill(process, signal.SIGSTOP)
    lab.dev("start", "storage-3", "--no-wait")
    require(within(20, lambda: lab.member("storage-3")["up"]), "it did not come back")

    def evict(name: str) -> None:
        """The command itself would wait for the frozen nodes."""
        with begin(lab, "node", "evict", name, "--yes") as order:
            within(20, lambda: order.poll() is not None or lab.member(name)["state"] != "member")
            order.kill()

    evict("storage-1")
    require(lab.member("storage-1")["state"] != "member", "the first eviction was refused")
    evict("storage-2")

    for process in new:
        os.kill(process, signal.SIGCONT)
    lab.dev("start", "storage-2", "--no-wait")
    require(within(60, lambda: lab.member("storage-2")["up"]), "it did not come back")
    expect_end(
        lambda: bucket.send("PUT", "key").status == 200,
        lambda: "--share-names" in problems(lab),
        "every node is up, and no write is taken",
    )


def test_a_neighbours_start_leaves_the_proof_of_a_node_that_has_just_crashed(lab: Lab) -> None:
    """As in containers, the neighbour shares the folder of proofs, and sees no other's data."""
    proofs, uptime = lab.scratch / "proofs", lab.scratch / "uptime"
    proofs.mkdir()
    env = {"KEYFALL_PROOF_DIR": str(proofs)}
    lab.plan()
    lab.up(env)
    lab.dev("stop", "key-3")
    origins = proofs.glob("*/*/origin")
    (proof,) = [it.parent for it in origins if it.read_text().endswith(str(lab.data("storage-1")))]

    def start_neighbour_later(nth: int) -> None:
        uptime.write_text(f"{nth * LONGER_THAN_ORPHANS_ARE_KEPT_S}.00 0.00\n")
        os.utime(proof, (0, time.time() - LONGER_THAN_ORPHANS_ARE_KEPT_S))
        apart = 'mount --bind "$0" /proc/uptime && mount -t tmpfs none "$1" && shift && exec "$@"'
        command = ("unshare", "--mount", "sh", "-c", apart, uptime, lab.home("storage-1"))
        server = (os.environ["KEYFALL"], "server", "--config", lab.config("key-3"))
        log = lab.scratch / "neighbour.log"
        with (
            log.open("w") as file,
            subprocess.Popen(command + server, env=os.environ | env, stderr=file) as neighbour,
        ):
            has_started = within(60, lambda: '"message":"started"' in log.read_text())
            neighbour.kill()
        require(has_started, "the neighbour did not start")

    # A frozen node is as idle as can be.
    os.kill(lab.process("storage-1")["pid"], signal.SIGSTOP)
    start_neighbour_later(1)
    lab.kill("storage-1")

    start_neighbour_later(2)

    expect(proof.exists(), "the proof is gone, so the crash counts as a power cut")
