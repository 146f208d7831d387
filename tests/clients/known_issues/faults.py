"""Small disks, failing files, wrong clocks and firewalls, all inside one test's namespaces."""

from __future__ import annotations

import os
import shutil
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from cluster import run

from .lab import Bucket, Env, Lab, in_parallel
from .verdicts import need, require, within


def mount_disk(lab: Lab, name: str, mib: int) -> None:
    lab.data(name).mkdir(exist_ok=True)
    run("mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "tmpfs", lab.data(name))


def found_on_small_disks(
    lab: Lab, mib: int, *settings: str, zones: str = "abc", env: Env | None = None
) -> None:
    """A segment is a 64th of a storage node's disk, and the headroom a 16th."""
    lab.plan(*settings, zones=zones)
    for number in range(1, len(zones) + 1):
        mount_disk(lab, f"storage-{number}", mib)
    lab.up(env)


def free_bytes(lab: Lab, name: str) -> int:
    return shutil.disk_usage(lab.data(name)).free


def take_space(lab: Lab, name: str, leave: int = 0) -> None:
    """As another program's file would."""

    def allocate() -> bool:
        with (lab.data(name) / "foreign").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, max(1, free_bytes(lab, name) - leave))
        return True

    within(5, allocate)  # It fails if the node writes between the measuring and the taking.


def put_until_full(bucket: Bucket, size: int, prefix: str = "") -> list[str]:
    """Returns the keys that were stored, about in the order of their writes."""
    body, stored = os.urandom(size), list[str]()
    while True:
        keys = [f"{prefix}{len(stored) + n}" for n in range(8)]
        try:
            answers = in_parallel(lambda key: bucket.send("PUT", key, body), keys)
        except ConnectionError:  # A refusal can close the connection under a large body.
            require(size > 1000, "a node hung up")
            return stored + put_until_full(bucket, size // 10, f"{prefix}small-")
        stored += [key for key, answer in zip(keys, answers, strict=True) if answer.status == 200]
        if any(b"storage is full" in answer.body for answer in answers):
            return stored


def full_nodes(lab: Lab) -> list[str]:
    return [row["name"] for row in lab.admin("node", "list") if "space" in row["troubles"]]


@dataclass(frozen=True)
class FileFault:
    """It strikes the nodes that were started with `env`, between `begin` and `end`."""

    env: Env

    def begin(self) -> FileFault:
        Path(self.env["FAULT_SWITCH"]).touch()
        return self

    def end(self) -> None:
        Path(self.env["FAULT_SWITCH"]).unlink()


def failing(
    lab: Lab,
    call: Literal["read", "sync", "read,sync", "unlink", "rename", "lookup"],
    files: str | Path,
    effect: Literal["error", "lag", "stall", "hold", "hang", "kill"],
    offset: int = 0,
) -> FileFault:
    """`files` is a pattern for whole paths. A read fails if it covers `offset`, or that is -1.

    A call is held only once the files have `offset` bytes in all, and goes on when the fault ends.
    """
    library = lab.scratch / "failing_call.so"
    run("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("failing_call.c"))
    return FileFault(
        {
            "LD_PRELOAD": str(library),
            "FAULT_SWITCH": str(lab.scratch / "fault-is-on"),
            "FAULT_CALL": call,
            "FAULT_FILES": str(files),
            "FAULT_EFFECT": effect,
            "FAULT_OFFSET": str(offset),
        }
    )


class WallClock:
    """The clock of the nodes that were started with `env`. They see a shift within a second."""

    def __init__(self, lab: Lab, name: str = "clock") -> None:
        libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        need(libraries, "libfaketime")
        self.file = lab.scratch / name
        self.env = {
            "LD_PRELOAD": str(libraries[0]),
            "FAKETIME_TIMESTAMP_FILE": str(self.file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_DISABLE_SHM": "1",
        }
        self.shift(0)

    def shift(self, seconds: int) -> None:
        draft = self.file.with_suffix(".draft")
        draft.write_text(f"{seconds:+}")
        draft.replace(self.file)


def fix_receive_buffers(size: int) -> None:
    """For every socket that is opened from now on, in place of the kernel's own tuning."""
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text(f"{size} {size} {size}")


def drop_packets(match: str) -> None:
    """`match` is in the words of nftables."""
    run(
        "nft", "add table inet lab; add chain inet lab sent { type filter hook output priority 0; }"
    )
    run("nft", f"add rule inet lab sent {match} drop")
