"""Orders take effect whole, are audited, and report truly."""

from __future__ import annotations

import json
import os
import signal
import subprocess

from .lab import Lab
from .verdicts import expect, open_bug, require, within


@open_bug("interrupted-prune-leaves-jobs")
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


@open_bug("replayed-create-shows-later-secret")
def test_a_repeated_creation_shows_no_later_secret_unaudited(lab: Lab) -> None:
    lab.found()

    def create() -> bytes:
        answer = lab.api("/tenants", {"names": ["acme"]}, {"Idempotency-Key": "provision-acme"})
        require(answer.status < 500, "control did not answer")
        return answer.body

    first = json.loads(create())[0]["access_key"]
    later = lab.admin("access-key", "add", "acme")["secret_key"]
    lab.order("access-key", "revoke", "acme", first, "--yes")

    shown = later.encode() in create()

    audited = within(5, lambda: any(e["action"] == "show-access-key" for e in lab.audit("acme")))
    expect(audited or not shown, "a later access key's secret was shown, and not audited")


@open_bug("refused-deletion-is-not-audited")
def test_a_refused_deletion_of_a_tenant_is_audited(lab: Lab) -> None:
    lab.found()
    s3 = lab.bucket("acme", locked=True).tenant.client()
    s3.put_object(Bucket="data", Key="held", ObjectLockLegalHoldStatus="ON")

    require(lab.attempt("tenant", "delete", "acme", "--yes").returncode == 3, "it was not refused")

    audited = within(5, lambda: any("delet" in entry["action"] for entry in lab.audit("acme")))
    expect(audited, "the audit has no entry for the attempt")
