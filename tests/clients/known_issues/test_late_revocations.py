"""A revocation whose leader dies before it has committed it."""

from __future__ import annotations

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from .faults import failing
from .lab import Lab
from .verdicts import expect, open_bug, require

PROMISED_S = 6
WORK_S = 3.5


@open_bug("revocation-outwaits-dead-leader")
def test_a_revocation_takes_under_six_seconds_though_its_leader_dies_late(lab: Lab) -> None:
    """It dies so late that even the oldest lease that it may hold outlasts the six seconds."""
    slowness = failing(lab, "sync", "*/keys/*.key*", "hold")
    lab.plan()
    lab.up(slowness.env)
    lab.bucket("acme")
    leader = lab.process(lab.admin("status")["leader"])["pid"]
    slowness.begin()  # The revocation is committed only once its new key is stored.

    with ThreadPoolExecutor(1) as pool:
        began = time.monotonic()
        revoking = pool.submit(lab.order, "key", "revoke", "acme", "--yes")
        time.sleep(WORK_S)
        is_pending = not revoking.done()
        os.kill(leader, signal.SIGKILL)
        slowness.end()
        revoking.result()
        took = time.monotonic() - began

    require(is_pending, "it had ended before its leader died")
    expect(took < PROMISED_S, f"it took {took:.1f} s")
