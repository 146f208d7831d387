"""On full disks, reads, deletes and jobs go on, no node ends, and deleting makes space."""

from __future__ import annotations

import base64
import os
import re
import time

import pytest

from cluster import MIB, run

from .faults import (
    failing,
    found_on_small_disks,
    free_bytes,
    full_nodes,
    mount_disk,
    put_until_full,
    take_space,
)
from .lab import STORAGE, Bucket, Lab, in_parallel
from .verdicts import expect, open_bug, require, within


def put_metadata(bucket: Bucket, key: str) -> int:
    """An empty object that takes about 8 kB of the catalog."""
    noise = base64.b64encode(os.urandom(5700)).decode()
    return bucket.send("PUT", key, headers={"x-amz-meta-noise": noise}).status


def ran_out_of_space(lab: Lab, name: str) -> bool:
    """Whether the node has ended, or could not start, on a write that did not fit."""
    signs = r"(os error 28|no storage space|cannot write the Raft log).*; restarting"
    return bool(re.search(f"{signs}|cannot open the catalog", lab.log(name)))


@pytest.mark.parametrize("interruption", ["crash", "pause"])
def test_an_interrupted_sweep_ends_on_a_full_disk(lab: Lab, interruption: str) -> None:
    # The sweep is held half way, or it could pass that point unseen. A part adds at most an eighth.
    parts = lab.data("storage-1") / "segments/*-v2-*.seg"
    hold = failing(lab, "sync", parts, "hold", offset=int(0.43 * 4 * MIB)).begin()
    found_on_small_disks(lab, 256, env=hold.env)
    lab.bucket("acme").store(240, 50_000)
    time.sleep(3)  # The ballast follows what is stored.
    take_space(lab, "storage-1")
    # The ballast would hold a whole segment, so most of its space is taken too.
    ballast = lab.data("storage-1") / "segments/ballast"
    require(within(20, lambda: not ballast.exists()), "the ballast stays")
    # The foreign file may have that space already, if the node gave it up while the file was made.
    with (lab.data("storage-1") / "foreign").open("r+b") as foreign:
        size = foreign.seek(0, os.SEEK_END) + free_bytes(lab, "storage-1") - 3 * MIB
        foreign.truncate(size)
        os.posix_fallocate(foreign.fileno(), 0, size)
    time.sleep(3)
    lab.order("sweep", "limit", "acme", "500kB")
    lab.begin_job("acme")

    def is_half_written() -> bool:
        """The outputs are one file or many parts, and a segment has 4 MiB."""
        outputs = lab.data("storage-1").glob("segments/*-v2-*.seg")
        written = sum(len(path.read_bytes().rstrip(b"\0")) for path in outputs)
        return 0.42 < written / (4 * MIB) % 1 < 0.56

    require(within(40, is_half_written, every=0.05), "no output was seen half written")
    if interruption == "crash":
        lab.kill("storage-1")
        lab.start("storage-1")
    else:
        lab.order("sweep", "pause", "acme")
        hold.end()
        time.sleep(3)
        lab.order("sweep", "resume", "acme")
    lab.order("sweep", "limit", "acme", "none")

    ended = within(20, lambda: lab.is_done("acme"))
    blockers = lab.blockers("acme")
    expect(ended, f"the job stands: {blockers}", sign="disk is full" in blockers)


def test_a_snapshot_that_does_not_fit_ends_no_node(lab: Lab) -> None:
    found_on_small_disks(lab, 200)
    bucket = lab.bucket("acme")
    in_parallel(lambda n: put_metadata(bucket, str(n)), range(3500))
    lab.dev("stop", "storage-3")
    (lab.data("storage-3") / "segments/ballast").unlink()  # Or the snapshot would fit in its space.
    take_space(lab, "storage-3", leave=30 * MIB)  # Over twice the headroom.
    # The others' logs move on so far that the node needs a snapshot.
    in_parallel(lambda _: put_metadata(bucket, "0"), range(4500))

    lab.start("storage-3")

    ended = within(20, lambda: ran_out_of_space(lab, "storage-3"))
    expect(not ended, "the node ran out of space and restarted")


@pytest.mark.time_limit(180)
@pytest.mark.parametrize("one_in", [1, 3])
def test_deleting_objects_shrinks_a_catalog_that_filled_the_disk(lab: Lab, one_in: int) -> None:
    found_on_small_disks(lab, 100, "delete_grace=1s")
    bucket, keys = lab.bucket("acme"), list[str]()
    while len(full_nodes(lab)) < 2:
        batch = [str(len(keys) + n) for n in range(250)]
        in_parallel(lambda key: put_metadata(bucket, key), batch)
        keys += batch
    s3, keys = bucket.tenant.client(), keys[::one_in]
    for first in range(0, len(keys), 250):
        s3.delete_objects(
            Bucket="data", Delete={"Objects": [{"Key": key} for key in keys[first : first + 250]]}
        )
    require(bucket.send("HEAD", keys[-1]).status == 404, "the deletes failed")

    has_space = within(30, lambda: not full_nodes(lab))
    free = [free_bytes(lab, name) // MIB for name in STORAGE]
    expect(has_space, f"after the deletes, {full_nodes(lab)} are full; MiB free: {free}")
    expect(within(10, lambda: put_metadata(bucket, "new") == 200), "new objects are refused")


@pytest.mark.time_limit(180)
def test_deletes_make_room_on_a_voter_that_is_too_full_to_follow(lab: Lab) -> None:
    delete_beside_a_full_voter(lab, has_ballast=True)


@open_bug("backlog-ends-full-voter")
@pytest.mark.time_limit(180)
def test_deletes_make_room_on_a_voter_whose_reserve_is_used_up(lab: Lab) -> None:
    delete_beside_a_full_voter(lab, has_ballast=False)


def delete_beside_a_full_voter(lab: Lab, *, has_ballast: bool) -> None:
    found_on_small_disks(lab, 256, "delete_grace=1s")
    bucket, keys = lab.bucket("acme"), [str(n) for n in range(3000)]
    in_parallel(lambda key: put_metadata(bucket, key), keys)
    time.sleep(3)
    if not has_ballast:
        data = lab.data("storage-3")
        take_space(lab, "storage-3")
        (data / "foreign").rename(data / "foreign-1")
        require(within(10, lambda: not (data / "segments/ballast").exists()), "it kept its ballast")
        take_space(lab, "storage-3", leave=3 * MIB)
        (data / "foreign").rename(data / "foreign-2")
    for _ in range(2):  # The second time, it takes what the node has freed of its log.
        take_space(lab, "storage-3", leave=3 * MIB)  # Under half the headroom.
        time.sleep(3)
    s3 = bucket.tenant.client()
    for first in range(0, len(keys), 250):
        s3.delete_objects(
            Bucket="data", Delete={"Objects": [{"Key": key} for key in keys[first : first + 250]]}
        )
    require(bucket.send("HEAD", keys[-1]).status == 404, "the deletes failed")

    has_space = within(20, lambda: free_bytes(lab, "storage-3") > 16 * MIB)
    expect(has_space, f"it has {free_bytes(lab, 'storage-3') // MIB} MiB free, and no object")


def leave_a_full_voter_behind(lab: Lab, zones: str = "abc") -> Bucket:
    found_on_small_disks(lab, 256, zones=zones)
    bucket = lab.bucket("acme")
    take_space(lab, "storage-3", leave=7 * MIB)  # Just under half the headroom.
    time.sleep(3)
    in_parallel(lambda n: put_metadata(bucket, str(n)), range(1900))
    bucket.must("HEAD", "0")
    return bucket


@pytest.mark.time_limit(180)
@pytest.mark.parametrize(("down", "up"), [STORAGE[:2], STORAGE[1::-1]])  # One of them leads.
def test_objects_are_read_with_one_voter_down_and_another_full_and_behind(
    lab: Lab, down: str, up: str
) -> None:
    bucket, body = leave_a_full_voter_behind(lab).through(up), os.urandom(100_000)
    bucket.must("PUT", "last", body)
    time.sleep(3)  # The follower hears that this is committed.

    lab.kill(down)

    for _ in range(10):
        time.sleep(1)
        expect(bucket.send("GET", "last").body == body, "two of three nodes are up, and GET fails")


@open_bug("backlog-ends-full-voter")
@pytest.mark.time_limit(180)
def test_a_range_serves_with_one_voter_down_and_another_full_and_behind(lab: Lab) -> None:
    bucket = leave_a_full_voter_behind(lab)

    lab.kill("storage-2")

    def is_served() -> bool:
        return bucket.send("HEAD", "0").status == 200 and bucket.send("DELETE", "1").status == 204

    is_behind = free_bytes(lab, "storage-3") < 8 * MIB
    expect(within(20, is_served), "two of three nodes are up, and serve nothing", sign=is_behind)


@pytest.mark.time_limit(240)
def test_a_spare_node_takes_the_votes_of_a_full_one(lab: Lab) -> None:
    bucket = leave_a_full_voter_behind(lab, "abcd")

    def has_moved() -> bool:
        (lab.data("storage-3") / "foreign").rename(lab.data("storage-3") / f"foreign-{time.time()}")
        take_space(lab, "storage-3", leave=3 * MIB)  # With whatever the node has freed.
        return bool(lab.member("storage-3")["ranges"] == 0)

    expect(within(60, has_moved, 1), "ranges keep a voter that takes no entries")
    lab.kill("storage-2")
    expect(within(30, lambda: bucket.send("DELETE", "1").status == 204), "the range has stopped")


@pytest.mark.time_limit(180)
def test_a_fourth_node_makes_space_on_three_full_ones(lab: Lab) -> None:
    found_on_small_disks(lab, 64)
    put_until_full(lab.bucket("acme"), 25_000)
    lab.home("storage-4").mkdir()
    mount_disk(lab, "storage-4", 64)

    lab.dev("add")

    require(within(45, lambda: lab.member("storage-4")["groups"] >= 22), "no groups moved")
    lab.settle()
    has_space = within(25, lambda: min(free_bytes(lab, name) for name in STORAGE) > 13 * MIB)
    free = [free_bytes(lab, name) // MIB for name in STORAGE]
    dropped = all((lab.data(name) / "segments/drops").exists() for name in STORAGE)
    expect(
        has_space, f"each gave 14 MiB away, beside 4 of headroom; MiB free: {free}", sign=dropped
    )


def test_a_disk_without_inodes_is_named_as_such(lab: Lab) -> None:
    found_on_small_disks(lab, 256)
    bucket = lab.bucket("acme")
    for data in map(lab.data, STORAGE):
        disk = os.statvfs(data)
        run("mount", "-o", f"remount,nr_inodes={disk.f_files - disk.f_ffree}", data)

    require(bucket.send("PUT", "first", bytes(9000)).status != 200, "a segment was made")

    def report() -> str:
        return lab.attempt("status").stdout + lab.attempt("node", "list").stdout

    is_named = within(15, lambda: "inode" in report())
    expect(is_named, f"nearly empty disks refuse a PUT, and the operator sees: {report()}")
