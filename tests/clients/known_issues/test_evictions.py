"""What a node still gets once an operator has evicted it."""

from __future__ import annotations

import time

from .lab import Lab
from .verdicts import expect


def test_a_node_of_four_that_is_being_evicted_gets_no_new_names(lab: Lab) -> None:
    lab.found(zones="abcd")
    bucket = lab.bucket("acme")
    lab.dev("stop", "storage-4")  # So the one successor takes long to catch up.
    lab.order("node", "evict", "storage-3", "--yes")
    time.sleep(5)

    def logged() -> int:
        logs = lab.data("storage-3").glob("catalog/*/raft/*.log")
        return sum(len(log.read_bytes().rstrip(b"\0")) for log in logs)

    before = logged()
    bucket.store(50, 0, prefix="n" * 900)
    time.sleep(1)

    expect(logged() - before < 50 * 900, "its Raft log has grown by the new names")
