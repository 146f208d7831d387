"""A node that can serve does, and one that cannot says so."""

from __future__ import annotations

import socket
import time
from contextlib import ExitStack

from cluster import run

from .faults import WallClock, drop_packets
from .lab import STORAGE, VOTERS, Lab
from .verdicts import expect, require, within


def test_a_node_whose_clock_refuses_every_client_is_noticed(lab: Lab) -> None:
    lab.found()
    bucket, clock = lab.bucket("acme"), WallClock(lab)
    clock.shift(3600)
    lab.restart_with("storage-1", clock.env)
    require(within(20, lambda: lab.member("storage-1")["up"]), "the node did not start")
    time.sleep(3)

    def is_named() -> bool:
        return any(problem["kind"] == "wrong-clock" for problem in lab.admin("status")["problems"])

    def serves_or_is_noticed() -> bool:
        serves = bucket.send("GET").code != "RequestTimeTooSkewed"
        return serves or (not lab.is_ready("storage-1") and is_named())

    expect(within(15, serves_or_is_noticed), "it refuses every client, and nothing says so")
    expect(all(map(lab.is_ready, STORAGE[1:])), "a node with the right time is not ready")


def test_nodes_fall_back_to_ipv4_if_ipv6_is_dropped(lab: Lab) -> None:
    hosts = lab.scratch / "hosts"
    hosts.write_text("127.0.0.1 localhost both.test\n::1 both.test\n")
    run("mount", "--bind", hosts, "/etc/hosts")
    with ExitStack() as stack:
        stack.callback(run, "umount", "--lazy", "/etc/hosts")
        first_family = socket.getaddrinfo("both.test", 1)[0][0]
        require(first_family == socket.AF_INET6, "this machine does not prefer IPv6")
        lab.plan(host="both.test")
        drop_packets("meta nfproto ipv6")

        voters = [stack.enter_context(lab.serving(lab.config(name))) for name in VOTERS]

        formed = within(20, lambda: all(map(lab.has_started, VOTERS)))
        are_running = all(voter.poll() is None for voter in voters)
    expect(formed, "the voters listen on IPv4, and form no cluster", sign=are_running)
