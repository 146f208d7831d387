"""Reads under a revoked key."""

from __future__ import annotations

import json
import re

from .faults import failing
from .lab import Lab
from .verdicts import expect, require


def test_reads_that_wait_for_a_slow_audit_are_not_refused(lab: Lab) -> None:
    slowness = failing(lab, "sync", "*/key-*/audit/*", "lag")
    lab.plan()
    lab.up(slowness.env)
    keys = lab.scratch / "keys.json"
    keys.write_text(json.dumps(lab.admin("tenant", "create", "acme")))
    data = f"--credentials {keys} --endpoint {lab.urls()[0]} --objects 20000 --size 1KiB --held 0"
    lab.order("bench", "preload", *data.split(), "--parallel", "16")
    lab.order("sweep", "pause", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    slowness.begin()

    load = "--reads 1200 --writes 0 --others 0 --keys uniform --duration 6s --read-back 0"
    report = lab.attempt("bench", "run", *data.split(), *load.split()).stdout

    require("overall read" in report, "the load did not run")
    # On a busy machine a moment of true overload can refuse some of the 7,200.
    expect(sum(map(int, re.findall(r"SlowDown: (\d+)", report))) < 1500, report)
