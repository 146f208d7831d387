"""A node ends at a bad moment. Where nothing unsynced matters, a kill stands for the cut."""

from __future__ import annotations

import fcntl
import os
import struct
import time

from cluster import run

from .faults import failing
from .lab import Lab
from .verdicts import expect, require, within

EXT4_IOC_SHUTDOWN = 0x8004587D
KEEP_ONLY_THE_JOURNAL = struct.pack("I", 1)


def await_end(lab: Lab, *names: str) -> None:
    ended = within(30, lambda: not any(lab.process(name)["pid"] for name in names))
    require(ended, "the moment of the cut never came")


def test_a_certificate_counts_what_was_rewritten_before_a_cut(lab: Lab) -> None:
    lab.plan()
    image, data = lab.scratch / "disk.ext4", lab.data("storage-3")
    data.mkdir(exist_ok=True)
    run("mkfs.ext4", "-q", "-b", "4096", image, "128M")
    run("mount", "-o", "loop", image, data)
    lab.up()
    lab.bucket("acme").store(200, 100_000)
    lab.settle()
    lab.order("sweep", "limit", "acme", "3MB")
    lab.begin_job("acme")
    require(within(30, lambda: lab.admin("status", "acme")["copies_done"] > 300), "a slow sweep")
    lab.order("sweep", "pause", "acme")
    time.sleep(2)

    folder = os.open(data, os.O_RDONLY)
    fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, KEEP_ONLY_THE_JOURNAL)
    os.close(folder)
    lab.kill("storage-3")
    run("umount", data)
    run("mount", "-o", "loop", image, data)
    lab.order("erase-proof", data)
    lab.start("storage-3")
    lab.settle()

    lab.order("sweep", "resume", "acme")
    nodes = lab.admin("reprotect", "acme", "--attach")["nodes"]
    counts = [node["copies_rewritten"] for node in nodes]
    expect(min(counts) >= 180, f"each node rewrote 200 copies, and the certificate has {counts}")


def test_a_rotation_of_root_keys_that_was_cut_is_audited(lab: Lab) -> None:
    lab.plan()
    cut = failing(lab, "unlink", "*/keys/*.key", "kill")
    lab.up(cut.env)
    lab.order("tenant", "create", "acme")
    root_key = lab.home("key-1") / "root.key"
    old = root_key.read_text().strip()
    cut.begin()
    lab.attempt("root-key", "rotate")
    await_end(lab, "key-1")

    lab.dev("down")
    lab.up()

    require(within(15, lambda: old not in root_key.read_text()), "the rotation did not end")
    audited = within(8, lambda: any("root" in entry["action"] for entry in lab.audit()))
    expect(audited, "a root key was replaced, and the audit has no entry for it")
