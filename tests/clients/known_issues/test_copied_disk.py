"""Two processes run with one node's identity and disk."""

from __future__ import annotations

import os
import re
import signal
import subprocess
import time
import tomllib

from cluster import run

from .faults import drop_packets
from .lab import STORAGE, VOTERS, Bucket, Lab, in_parallel
from .verdicts import expect, require, within

# The firewall tells processes apart by the group that they run in.
OLD_SIDE, COPY = 4242, 4343


def test_a_copy_of_a_running_nodes_disk_causes_no_old_answer(lab: Lab) -> None:
    original, follower, writer = STORAGE
    lab.plan("lease=60s")
    for name in (*VOTERS, *STORAGE):
        command = [os.environ["KEYFALL"], "dev", "start", name, "--no-wait"]
        group = OLD_SIDE if name in (original, follower) else None
        subprocess.run([*command, "--dir", lab.directory], group=group, check=True)
    lab.up()
    ranges = [(it.through(original), it.through(writer)) for it in lab.bucket_in_each_range()]
    for old_side, new_side in ranges:
        old_side.must("PUT", "x", headers={"x-amz-meta-value": "old"})
        new_side.must("HEAD", "x")

    def ports(*names: str) -> str:
        configs = (tomllib.loads(lab.config(name).read_text()) for name in names)
        return ", ".join(config["listen"].split(":")[1] for config in configs)

    copy, pid = lab.scratch / "copy", lab.process(original)["pid"]
    os.kill(pid, signal.SIGSTOP)
    run("cp", "-a", "--sparse=always", lab.home(original), copy)
    os.kill(pid, signal.SIGCONT)
    config = copy / "keyfall.toml"
    own_address = re.compile(r'^((?:listen|advertise) = ".*:)(\d+)', re.MULTILINE)
    config.write_text(own_address.sub(lambda at: f"{at[1]}{int(at[2]) + 100}", config.read_text()))
    copys_port = tomllib.loads(config.read_text())["listen"].split(":")[1]
    drop_packets(f"meta skgid {OLD_SIDE} tcp dport {{ {ports(writer, *VOTERS)}, {copys_port} }}")
    drop_packets(f"meta skgid 0 tcp dport {{ {ports(original, follower)} }}")

    answers: list[tuple[int, str | None]] = []

    def is_answered(old_side: Bucket) -> bool:
        answer = old_side.send("HEAD", "x")
        answers.append((answer.status, answer.headers.get("x-amz-meta-value")))
        return answer.status == 200

    def overwrite_and_read(sides: tuple[Bucket, Bucket]) -> None:
        (old_side, new_side), new = sides, {"x-amz-meta-value": "new"}
        # A range that has elected a leader on the old side rightly gets no majority on the new.
        if within(25, lambda: new_side.send("PUT", "x", headers=new).status == 200):
            within(15, lambda: is_answered(old_side))

    command = [os.environ["KEYFALL"], "server", "--config", str(config)]
    with subprocess.Popen(command, group=COPY, stderr=subprocess.DEVNULL) as node:
        try:
            is_in = within(20, lambda: lab.member(original)["address"].endswith(copys_port))
            require(is_in, "the copy was not let in")
            time.sleep(5)  # It votes only once both peers have answered it.
            drop_packets(f"meta skgid {COPY} tcp dport {ports(follower)}")

            in_parallel(overwrite_and_read, ranges)
        finally:
            node.kill()

    require(answers, "the copy made no majority")
    expect(set(answers) <= {(503, None), (200, "new")}, f"after the overwrite, reads got {answers}")
