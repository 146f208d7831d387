"""What a node still gets once an operator has evicted it."""

from __future__ import annotations

import time

from .lab import Lab
from .verdicts import expect, require


def test_a_node_of_four_that_is_being_evicted_gets_no_new_names(lab: Lab) -> None:
    lab.found(zones="abcd")
    buckets = {f"tenant-{n}": lab.bucket(f"tenant-{n}") for n in range(8)}
    lab.dev("stop", "storage-4")  # So the one successor takes long to catch up.
    lab.order("node", "evict", "storage-3", "--yes")
    time.sleep(5)
    # A tenant whose range has voters on both nodes can write nothing.
    problems = lab.admin("status")["problems"]
    waits = " ".join(it["advice"] for it in problems if it["kind"] == "names-withheld")
    served = [bucket for tenant, bucket in buckets.items() if tenant not in waits]
    require(served, "every tenant's range waits")

    def logged() -> int:
        logs = lab.data("storage-3").glob("catalog/*/raft/*.log")
        return sum(len(log.read_bytes().rstrip(b"\0")) for log in logs)

    before = logged()
    for bucket in served:
        bucket.store(50, 0, prefix="n" * 900)
    time.sleep(1)

    expect(logged() - before < 50 * 900, "its Raft log has grown by the new names")
