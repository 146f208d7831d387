"""Nodes that an operator has sent away."""

from __future__ import annotations

import re
import time

from .faults import failing
from .lab import Lab
from .verdicts import expect, require, within


def test_a_node_of_four_that_is_being_evicted_gets_no_new_names(lab: Lab) -> None:
    lab.found(zones="abcd")
    buckets = lab.bucket_in_each_range()
    lab.dev("stop", "storage-4")  # So the one successor takes long to catch up.
    lab.order("node", "evict", "storage-3", "--yes")
    time.sleep(5)
    # A range that has voters on both nodes takes no writes.
    problems = lab.admin("status")["problems"]
    waits = " ".join(it["advice"] for it in problems if it["kind"] == "names-withheld")
    waiting = "".join(re.findall(r"range\(s\) ([\d, ]+)", waits))
    served = [bucket for nth, bucket in enumerate(buckets, 1) if str(nth) not in waiting]
    require(served, "every range waits")

    def logged() -> int:
        logs = lab.data("storage-3").glob("catalog/*/raft/*.log")
        return sum(len(log.read_bytes().rstrip(b"\0")) for log in logs)

    before = logged()
    for bucket in served:
        bucket.store(100, 0, prefix="n" * 900)
    time.sleep(1)

    expect(logged() - before < 50 * 900, "its Raft log has grown by the new names")


def drain_a_node_that_cannot_erase(lab: Lab, *, has_second_disk: bool = False) -> None:
    lab.plan("evict_after=10s", zones="abcd")
    if has_second_disk:
        (lab.home("storage-3") / "disk-1").mkdir()
        with lab.config("storage-3").open("a") as config:
            config.write("\n[disks]\n1 = 'disk-1'\n")
    lab.up()
    fault = failing(lab, "unlink", f"{lab.data('storage-3')}/segments*", "error")
    lab.restart_with("storage-3", fault.env)
    lab.settle()
    lab.bucket("acme").store(40)
    fault.begin()
    lab.order("node", "drain", "storage-3", "--yes")


def test_a_drained_node_that_cannot_erase_is_evicted_with_no_job(lab: Lab) -> None:
    drain_a_node_that_cannot_erase(lab)

    is_evicted = within(50, lambda: lab.member("storage-3")["state"] == "evicted", every=1)
    expect(is_evicted, f"it waits for {lab.member('storage-3')['blockers']}")


def test_a_node_is_not_called_drained_if_one_disk_cannot_erase(lab: Lab) -> None:
    drain_a_node_that_cannot_erase(lab, has_second_disk=True)
    lab.begin_job("acme")

    def states() -> list[str]:
        return [disk["state"] for disk in lab.member("storage-3")["disks"]]

    require(within(70, lambda: states() == ["evicted", "drained"], every=1), f"{states()}")
    expect(lab.member("storage-3")["state"] == "evicted", "it is called drained")


def test_a_job_ends_beside_a_drained_node_that_cannot_erase(lab: Lab) -> None:
    drain_a_node_that_cannot_erase(lab)

    lab.begin_job("acme")

    is_done = within(70, lambda: lab.is_done("acme"), every=1)
    expect(is_done, f"it waits for {lab.blockers('acme')}")
    disks = lab.admin("certificate", "show", "acme")["disks_outstanding"]
    expect([it["node"] for it in disks] == ["storage-3"], f"the certificate lists {disks}")
