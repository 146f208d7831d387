"""The webhook hears of each job that is blocked."""

from __future__ import annotations

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from .lab import Lab
from .scenes import acme
from .verdicts import expect_end, require, within

pytestmark = pytest.mark.time_limit(300)


@contextmanager
def receiving(lab: Lab) -> Iterator[list[str]]:
    """Sets the webhook, and collects what it hears of blocked jobs."""
    blocked = list[str]()

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            event = self.rfile.read(int(self.headers["Content-Length"])).decode()
            if json.loads(event)["type"] == "job.blocked":
                blocked.append(event)
            self.wfile.write(b"HTTP/1.0 204 No Content\r\n\r\n")

    with HTTPServer(("127.0.0.1", 0), Receiver) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            lab.order("webhook", "set", f"http://127.0.0.1:{server.server_port}/")
            yield blocked
        finally:
            server.shutdown()


def has(events: list[str], *words: str) -> bool:
    return any(all(word in event for word in words) for event in events)


def expect_word_of_the_dead_node(lab: Lab, blocked: list[str]) -> None:
    """A later job shows that there has been time."""
    lab.order("tenant", "create", "later")
    lab.begin_job("later")
    expect_end(
        lambda: has(blocked, '"acme"', "node-down"),
        lambda: has(blocked, '"later"', "node-down"),
        "the job waits for a dead node, and no event says so",
    )


def test_the_webhook_hears_of_a_blocker_that_follows_a_pause(lab: Lab) -> None:
    acme(lab, 3)
    with receiving(lab) as blocked:
        lab.order("sweep", "pause", "acme")
        lab.order("key", "revoke", "acme", "--yes")
        require(within(60, lambda: has(blocked, "paused")), "the pause was not announced")
        lab.dev("stop", "storage-3")

        lab.order("sweep", "resume", "acme")

        expect_word_of_the_dead_node(lab, blocked)


def test_a_new_webhook_hears_of_a_job_that_is_blocked_already(lab: Lab) -> None:
    """An earlier webhook shows when control has noted the blocker."""
    acme(lab, 3)
    lab.dev("stop", "storage-3")
    with receiving(lab) as blocked:
        lab.begin_job("acme")
        require(within(60, lambda: blocked), "the job was not announced")
        lab.order("webhook", "remove")

    with receiving(lab) as blocked:
        expect_word_of_the_dead_node(lab, blocked)
