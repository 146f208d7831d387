"""How long jobs take, and what they report."""

from __future__ import annotations

import time

from .lab import Lab, in_parallel
from .verdicts import expect, open_bug, require


@open_bug("revocation-outwaits-dead-leader")
def test_a_revocation_does_not_outwait_a_leader_that_stored_the_fence(lab: Lab) -> None:
    lease = 15  # So long that a slow machine cannot pass for a second wait.
    lab.found(f"lease={lease}s")
    lab.bucket("acme")
    leader = lab.admin("status")["leader"]
    lab.kill("storage-3")
    began = time.monotonic()

    def kill_leader() -> None:
        time.sleep(0.6 * lease)
        lab.kill(leader)

    def revoke() -> None:
        lab.order("key", "revoke", "acme", "--yes")

    in_parallel(lambda step: step(), [revoke, kill_leader])

    took = time.monotonic() - began
    require(took > 0.6 * lease, "the revocation did not wait for the storage node")
    expect(took < lease + 5, f"with a lease of {lease} s, the revocation took {took:.0f} s")
