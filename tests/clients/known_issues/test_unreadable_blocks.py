"""One block gives an error at each read, and its node starts again."""

from __future__ import annotations

import os
from pathlib import Path

import pytest

from .faults import failing
from .lab import VOTERS, Env, Lab
from .scenes import acme, insist, problems, replace_disk
from .verdicts import expect, expect_end

pytestmark = pytest.mark.time_limit(300)

BLOCK = 4096


def largest(lab: Lab, name: str, pattern: str) -> Path:
    return max(lab.data(name).glob(pattern), key=os.path.getsize)


def bad_block_in(lab: Lab, file: Path) -> Env:
    middle = len(file.read_bytes().rstrip(b"\0")) // 2
    return failing(lab, "read", file, "error", offset=middle).begin().env


def bad_block_after(lab: Lab, file: Path) -> Env:
    """As ext4 leaves an append whose first write to the device has failed."""
    with file.open("ab") as tail:
        tail.write(bytes(2 * BLOCK))
    return failing(lab, "read", file, "error", offset=file.stat().st_size - 1).begin().env


def leave_a_segment_unread(lab: Lab) -> None:
    """On the third of four nodes."""
    acme(lab, zones="abcd").store(40, 100_000)
    lab.settle()
    lab.kill("storage-3")
    lab.start("storage-3", bad_block_in(lab, largest(lab, "storage-3", "segments/*.seg")))
    lab.settle()


@pytest.mark.parametrize("place", ["middle", "failed-append"])
def test_a_node_starts_with_a_bad_block_in_its_raft_log(lab: Lab, place: str) -> None:
    acme(lab, 50)
    lab.kill("storage-3")
    spoil = bad_block_in if place == "middle" else bad_block_after
    env = spoil(lab, max(lab.data("storage-3").glob("catalog/*/raft/*.log")))

    has_started = lab.start("storage-3", env).returncode == 0

    expect(has_started, "the node exits", sign="Input/output error" in lab.log("storage-3"))
    lab.settle()


def test_the_audit_is_intact_after_a_failed_append_and_a_crash(lab: Lab) -> None:
    acme(lab)
    lab.settle()
    for name in VOTERS:
        lab.kill(name)
    chain = largest(lab, VOTERS[0], "audit/*.chain").name
    for name in VOTERS:
        env = bad_block_after(lab, lab.data(name) / "audit" / chain)
        lab.attempt("dev", "start", name, "--no-wait", "--dir", lab.directory, env=env)

    expect_end(
        lambda: lab.attempt("audit", "verify").returncode == 0,
        lambda: "DAMAGED" in lab.attempt("audit", "verify").stdout,
        "every acknowledged entry reads, and the audit is called damaged",
    )


def test_a_job_ends_though_two_nodes_cannot_read_a_footer(lab: Lab) -> None:
    acme(lab).store(40, 100_000)
    lab.settle()
    for name in ("storage-2", "storage-3"):
        lab.kill(name)
        lab.start(name, bad_block_after(lab, largest(lab, name, "segments/*.seg")))

    lab.begin_job("acme")

    expect_end(
        lambda: lab.is_done("acme"),
        lambda: "too-few-copies" in lab.blockers("acme"),
        "every record reads, and the job stands",
    )


def test_a_node_with_an_unread_segment_is_drained(lab: Lab) -> None:
    leave_a_segment_unread(lab)

    insist(lab, "node", "drain", "storage-3", "--yes")

    expect_end(
        lambda: lab.member("storage-3")["state"] in ("drained", "evicted"),
        lambda: not lab.member("storage-3")["groups"],
        "its groups have moved, and the drain does not end",
    )


def test_a_lost_disk_is_refilled_beside_an_unread_segment(lab: Lab) -> None:
    leave_a_segment_unread(lab)

    replace_disk(lab, "storage-1")

    expect_end(
        lambda: lab.member("storage-1")["settled"],
        lambda: "segments that it cannot read" in problems(lab),
        "no chunk is missing, and the refill does not end",
    )
