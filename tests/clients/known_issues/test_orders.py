"""Orders take effect whole, are audited, and report truly."""

from __future__ import annotations

import os
import signal
import subprocess

from .lab import Lab
from .verdicts import expect, require, within


def test_a_prune_that_is_interrupted_and_repeated_leaves_no_job_open(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    lab.order("key", "rotate", "acme")
    # The revocation waits for a dead node's lease, which holds the moment open.
    silent = "key-2" if lab.admin("status")["leader"] == "key-3" else "key-3"
    lab.kill(silent)
    config = lab.directory / "admin.toml"
    command = [os.environ["KEYFALL"], "key", "prune", "acme", "--yes", "--config", str(config)]
    with subprocess.Popen(command) as prune:
        revoked = within(10, lambda: lab.admin("status", "acme")["revoked_versions"], every=0.05)
        prune.terminate()
    require(revoked and prune.returncode == -signal.SIGTERM, "the prune was not interrupted")
    lab.start(silent)
    lab.settle()

    lab.order("key", "prune", "acme", "--yes")

    ended = within(10, lambda: lab.is_done("acme"))
    status = lab.admin("status", "acme")
    forgotten = status["phase"] == "proven" and not status["destroy_at"]
    expect(ended, "the job stays open, and no destruction is ordered", sign=forgotten)
