"""Orders take effect whole, are audited, and report truly."""

from __future__ import annotations

import json
import os
import signal
import subprocess

from raw import Answer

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


def test_a_repeated_skip_recovery_does_not_skip_a_later_recovery(lab: Lab) -> None:
    lab.found()
    lab.kill("key-1")

    def crash_and_skip() -> int:
        lab.cut_power("key-2")
        lab.dev("start", "key-2", "--no-wait")
        waits = within(30, lambda: "node abandon key-1" in lab.attempt("status").stdout)
        require(waits, "key-2 does not wait")
        same_key = {"Idempotency-Key": "once"}
        answer = lab.api("/nodes/key-2/skip-recovery", {}, same_key, lab.connect("key-2"))
        require(answer.status == 200, f"the order got {answer.status}")
        return int(json.loads(answer.body)["replicas"])

    require(crash_and_skip(), "the first order skipped nothing")
    require(within(30, lambda: lab.is_ready("key-2")), "control has no leader")

    skipped = crash_and_skip()

    leads = within(15, lambda: lab.is_ready("key-2"))
    expect(not (skipped and leads), "the repeat let key-2 vote after its next crash")


def test_a_repeated_creation_finds_a_tenant_whose_name_was_used_before(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    lab.order("tenant", "delete", "acme", "--yes")
    require(lab.api("/tenants", {"names": ["acme"]}).status == 200, "the name is not free")

    def create() -> Answer:
        return lab.api("/tenants", {"names": ["acme", "new"]}, {"Idempotency-Key": "once"})

    require(create().status == 200, "the first order failed")
    repeat = create()

    expect(repeat.status == 200, f"the repeat got {repeat.status}", sign=repeat.status == 400)
