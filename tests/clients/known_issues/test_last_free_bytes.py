"""No node ends when the last bytes of its disk go, whoever takes them."""

from __future__ import annotations

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from cluster import MIB

from .faults import found_on_small_disks, free_bytes, mount_disk, take_space
from .lab import STORAGE, Bucket, Lab, in_parallel
from .test_full_disks import put_metadata, ran_out_of_space
from .verdicts import expect, require, within


def spooled_bytes(pid: int) -> int:
    """A snapshot's spool has no name, so only its process shows it."""
    files = Path(f"/proc/{pid}/fd").iterdir()
    return sum(file.stat().st_size for file in files if "spool-" in str(file.readlink()))


def take_all_that_comes_free(lab: Lab, name: str, pid: int, seconds: float) -> None:
    """The node runs only in short steps, so that it cannot take the space first."""
    deadline = time.monotonic() + seconds
    with (lab.data(name) / "foreign").open("wb") as file:
        while time.monotonic() < deadline:
            with suppress(OSError):
                os.kill(pid, signal.SIGSTOP)
                try:
                    end = os.fstat(file.fileno()).st_size
                    os.posix_fallocate(file.fileno(), end, free_bytes(lab, name))
                finally:
                    os.kill(pid, signal.SIGCONT)
            time.sleep(0.001)


@pytest.mark.time_limit(180)
def test_a_disk_that_fills_during_an_install_ends_no_node(lab: Lab) -> None:
    found_on_small_disks(lab, 400)
    bucket = lab.bucket("acme")
    lab.dev("stop", "storage-3")
    in_parallel(partial(put_metadata, bucket), map(str, range(6500)))
    most = 0

    def is_installing(pid: int) -> bool:
        """The install frees the spool bit by bit."""
        nonlocal most
        now = spooled_bytes(pid)
        most = max(most, now)
        return now < most and most > 30 * MIB

    with ThreadPoolExecutor() as pool:
        pool.submit(lab.start, "storage-3")
        require(within(20, lambda: lab.process("storage-3")["pid"], every=0.01), "no start")
        pid = lab.process("storage-3")["pid"]
        require(within(40, lambda: is_installing(pid), every=0.002), "no install was seen")
        take_all_that_comes_free(lab, "storage-3", pid, seconds=5)

    ended = within(10, lambda: "; restarting" in lab.log("storage-3"))
    expect(not ended, "the node ran out of space and restarted")
    (lab.data("storage-3") / "foreign").unlink()
    lab.settle()
    lab.kill("storage-1")
    expect(within(30, lambda: put_metadata(bucket.through("storage-3"), "0") == 200), "no write")


@pytest.mark.time_limit(240)
def test_a_node_starts_on_a_tiny_disk_that_its_own_metadata_filled(lab: Lab) -> None:
    lab.plan()
    for name in STORAGE:
        mount_disk(lab, name, 105 if name == "storage-1" else 120)
    lab.up()
    bucket, keys = lab.bucket("acme").through("storage-2"), list[str]()
    while True:
        batch = [os.urandom(6).hex() for _ in range(200)]
        keys += batch
        if in_parallel(partial(put_metadata, bucket), batch).count(200) < 100:
            break

    for turn in range(14):
        in_parallel(partial(bucket.send, "DELETE"), keys[200 * turn : 200 * (turn + 1)])
        time.sleep(2)
        lab.kill("storage-1")
        lab.start("storage-1")
        time.sleep(2)
        ended = ran_out_of_space(lab, "storage-1")
        expect(not ended, f"with {free_bytes(lab, 'storage-1')} bytes free, it ends")


def raft_files(lab: Lab, name: str) -> list[Path]:
    """There are two while the log is copied to a new file."""
    return sorted(lab.data(name).glob("catalog/*/raft/*.log"))


@pytest.mark.time_limit(140)
def test_no_node_ends_when_its_raft_log_is_rewritten_on_a_nearly_full_disk(lab: Lab) -> None:
    found_on_small_disks(lab, 160)
    idle, busy = lab.bucket("idle"), lab.bucket("busy")
    left_free = 11 * MIB  # The headroom is 10 MiB.
    first = {name: raft_files(lab, name) for name in STORAGE}

    def overwrite(bucket: Bucket) -> None:
        """Only the log grows by it."""
        in_parallel(partial(put_metadata, bucket), [f"{n % 24:01000}" for n in range(72)], 12)

    def rewriting() -> set[str]:
        return {name for name in STORAGE if raft_files(lab, name) != first[name]}

    # A range keeps up to 16 MiB of log, so a rewrite has to copy all of this.
    while first["storage-1"][0].stat().st_size < 13 * MIB:
        overwrite(idle)
    for name in STORAGE:
        take_space(lab, name, leave=left_free)
    pool = ThreadPoolExecutor(1)
    writes = pool.submit(overwrite, busy)
    while not rewriting():
        for name in STORAGE:  # The other program only ever gives space up.
            foreign, lacking = lab.data(name) / "foreign", left_free - free_bytes(lab, name)
            if lacking > 0 and name not in rewriting():
                os.truncate(foreign, foreign.stat().st_size - lacking)
        if writes.done():
            writes = pool.submit(overwrite, busy)
        time.sleep(0.02)
    pool.shutdown(wait=False)  # Requests may hang once nodes end.

    def ended() -> set[str]:
        return {name for name in STORAGE if "; restarting" in lab.log(name)}

    has_ended = within(10, ended)
    expect(not has_ended, f"{ended()} ran out of space and restarted")
    is_over = within(10, lambda: all(len(raft_files(lab, name)) == 1 for name in STORAGE))
    expect(is_over, "a rewrite has begun, and does not end")


@pytest.mark.time_limit(240)
def test_deletes_end_no_node_on_full_disks_while_one_is_down(lab: Lab) -> None:
    found_on_small_disks(lab, 256)
    bucket, running = lab.bucket("acme").through("storage-1"), STORAGE[:2]
    keys = [f"{n:06}" + "x" * 1000 for n in range(21_000)]
    in_parallel(partial(bucket.must, "PUT"), keys)
    time.sleep(3)
    for name in STORAGE:
        take_space(lab, name, leave=16 * MIB)  # The headroom, where data stops.
    lab.dev("stop", "storage-3")
    time.sleep(2)

    def ended() -> list[str]:
        return [name for name in running if ran_out_of_space(lab, name)]

    s3 = bucket.tenant.client()
    for first in range(0, len(keys), 500):
        batch = keys[first : first + 500]
        try:
            s3.delete_objects(Bucket="data", Delete={"Objects": [{"Key": key} for key in batch]})
            time.sleep(0.25)
        finally:
            expect(not ended(), f"{ended()} ran out of space after {first} deletes")
    require(bucket.send("HEAD", keys[-1]).status == 404, "the deletes failed")


@pytest.mark.time_limit(140)
def test_deletes_make_room_when_the_rows_in_memory_outgrow_the_free_space(lab: Lab) -> None:
    found_on_small_disks(lab, 100, "delete_grace=1s")
    bucket, keys = lab.bucket("acme"), [str(n) for n in range(2900)]
    # The last 6 MiB of these rows are only in the log and in memory.
    require(set(in_parallel(partial(put_metadata, bucket), keys)) == {200}, "a PUT was refused")
    time.sleep(3)
    for name in STORAGE:  # About where more PUTs would be refused.
        take_space(lab, name, leave=4500 * 1024)
    time.sleep(1)

    s3, on_disk = bucket.tenant.client(), keys[:2000]
    for first in range(0, len(on_disk), 250):
        batch = on_disk[first : first + 250]
        s3.delete_objects(Bucket="data", Delete={"Objects": [{"Key": key} for key in batch]})
    require(bucket.send("HEAD", on_disk[-1]).status == 404, "the deletes failed")

    has_space = within(20, lambda: put_metadata(bucket, "new") == 200)
    free = sorted(free_bytes(lab, name) for name in STORAGE)
    # Under half the headroom, it would be the bug of a voter that is too full to follow.
    follows = 100 * MIB // 32 < free[1] < 5 * MIB
    expect(has_space, f"15 MB are deleted, and PUTs are refused; bytes free: {free}", sign=follows)
