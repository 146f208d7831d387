"""Memory that has no bound, and volumes that have no reserve."""

from __future__ import annotations

import os
import re
import shutil
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import MIB, run
from raw import send_signed

from .faults import failing, found_on_small_disks, full_nodes, mount_disk, take_space
from .lab import STORAGE, VOTERS, Lab, in_parallel
from .scenes import acme, move_to_volume, problems
from .verdicts import expect, need, open_bug, require, within

pytestmark = pytest.mark.time_limit(300)


def peak_mib(lab: Lab, names: tuple[str, ...]) -> int:
    reports = "".join(Path(f"/proc/{lab.process(it)['pid']}/status").read_text() for it in names)
    return max(map(int, re.findall(r"VmHWM:\s+(\d+)", reports))) >> 10


def fill_to_the_last_byte(folder: Path) -> None:
    for size in (MIB, 4096):
        with suppress(OSError), (folder / "foreign").open("ab", 0) as file:
            while file.write(bytes(size)):
                pass


def test_listing_bulk_deletes_takes_little_of_a_key_voters_memory(lab: Lab) -> None:
    bucket = acme(lab)
    keys = "".join(f"<Object><Key>{n:01000}</Key></Object>" for n in range(1000))
    body = f"<Delete><Quiet>true</Quiet>{keys}</Delete>".encode()
    in_parallel(lambda _: within(30, lambda: bucket.must("POST", "?delete", body)), range(150), 2)
    before = peak_mib(lab, VOTERS)

    lab.order("access-log", "acme")

    grown = peak_mib(lab, VOTERS) - before
    expect(grown < 100, f"150 records took {grown} MiB")


def test_empty_buckets_with_many_rules_take_little_memory(lab: Lab) -> None:
    tenant, before = acme(lab).tenant, peak_mib(lab, STORAGE)
    actions = (
        "<Status>Enabled</Status><Expiration><Days>30</Days></Expiration>"
        "<AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation>"
        "</AbortIncompleteMultipartUpload>"
    )
    rules = (
        f"<Rule><Filter><Prefix>{n:0780}</Prefix></Filter>{actions}</Rule>" for n in range(1000)
    )
    body = f"<LifecycleConfiguration>{''.join(rules)}</LifecycleConfiguration>".encode()

    def put(target: str, body: bytes = b"") -> None:
        is_taken = within(30, lambda: send_signed(tenant, "PUT", target, body=body).status == 200)
        require(is_taken, f"{target} was refused")

    for n in range(100):
        put(f"/bucket-{n}")
        put(f"/bucket-{n}?lifecycle", body)

    has_grown = within(40, lambda: peak_mib(lab, STORAGE) - before > 250)
    expect(not has_grown, f"100 buckets took {peak_mib(lab, STORAGE) - before} MiB")


@pytest.mark.parametrize(
    "has_snapshot",
    [False, pytest.param(True, marks=open_bug("full-btrfs-ends-node"))],
)
def test_a_node_outlasts_a_btrfs_volume_that_is_kept_full(lab: Lab, has_snapshot: bool) -> None:
    """The other program must win the space that the node's ballast frees."""
    need(shutil.which("mkfs.btrfs") and "btrfs" in Path("/proc/filesystems").read_text(), "btrfs")
    lab.found()
    lab.dev("stop", "storage-3")
    image, data = lab.scratch / "image", lab.data("storage-3")
    run("truncate", "--size=500M", image)
    run("mkfs.btrfs", "--quiet", image)
    before = data.rename(lab.scratch / "before")
    data.mkdir()
    run("mount", "-o", "loop", image, data)
    run("cp", "-a", f"{before}/.", data)
    lab.up()
    bucket = lab.bucket("acme")
    bucket.store(30)
    # Only the first revocation overwrites this file.
    attributes = subprocess.check_output(["lsattr", data / "segments/fences.reserve"], text=True)
    assert "C" in attributes.split()[0]

    def has_ended() -> bool:
        fill_to_the_last_byte(data)
        bucket.send("PUT", "key")
        return not lab.process("storage-3")["pid"]

    for nth in range(10 if has_snapshot else 1):
        if has_snapshot:
            # A node that wins the space once has blocks of its own again, so the race starts anew.
            (data / "foreign").unlink(missing_ok=True)
            run("btrfs", "subvolume", "snapshot", data, data / f"snapshot-{nth}")
        expect(not within(8 if has_snapshot else 50, has_ended, every=0.1), "its process has ended")


def test_a_full_data_directory_beside_mounts_does_not_restart_its_node(lab: Lab) -> None:
    lab.plan()
    data = lab.data("storage-3")
    for folder, mib in ((data, 64), (data / "catalog", 512), (data / "segments", 512)):
        folder.mkdir(0o700)
        move_to_volume(lab, folder, mib)
    lab.up()
    lab.bucket("acme").store(1000, 100)
    fill_to_the_last_byte(data)

    lab.order("settings", "set", "range_split_bytes=16384")

    def has_restarted() -> bool:
        fill_to_the_last_byte(data)
        return bool(re.search("No space left.*; restarting", lab.log("storage-3")))

    expect(not within(60, has_restarted, every=0.01), "a split has restarted the node")
    expect("storage-3" in problems(lab), "`status` does not name the node")


def test_status_warns_before_the_audits_own_volume_is_full(lab: Lab) -> None:
    acme(lab)
    volume = lab.data("key-3") / "audit"
    lab.dev("stop", "key-3")
    move_to_volume(lab, volume, 256)
    lab.up()

    with (volume / "foreign").open("wb") as file:  # On so small a volume, entries stop at 4 MiB.
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(volume).free - 4 * MIB - 200_000)

    warns = within(15, lambda: lab.member("key-3")["free_bytes"] < MIB and "key-3" in problems(lab))
    expect(warns, f"200 kB of entries fit, and {lab.member('key-3')['free_bytes']} count as free")


def use_up_inodes(lab: Lab, *names: str) -> None:
    """As another program's small files would."""
    for data in map(lab.data, names):
        disk = os.statvfs(data)
        run("mount", "-o", f"remount,nr_inodes={disk.f_files - disk.f_ffree + 20}", data)
        with suppress(OSError):
            while True:
                os.close(tempfile.mkstemp(dir=data)[0])


def test_a_split_on_a_volume_without_inodes_does_not_restart_its_node(lab: Lab) -> None:
    found_on_small_disks(lab, 400)
    lab.bucket("acme").store(1000, 100)
    use_up_inodes(lab, "storage-3")

    lab.order("settings", "set", "range_split_bytes=16384")

    has_restarted = within(60, lambda: "(os error 28); restarting" in lab.log("storage-3"))
    expect(not has_restarted, "a split has restarted the node")


def test_a_key_is_revoked_on_volumes_without_inodes(lab: Lab) -> None:
    lab.plan()
    for name in VOTERS:
        mount_disk(lab, name, 400)
    lab.up()
    lab.bucket("acme")
    lab.settle()
    use_up_inodes(lab, *VOTERS)

    done = lab.attempt("key", "revoke", "acme", "--yes")

    expect(done.returncode == 0, done.stderr, sign="No space left" in done.stderr)
    expect(within(10, lambda: "inodes" in lab.attempt("status").stdout), "`status` does not warn")


def test_a_key_is_revoked_on_volumes_whose_inodes_were_taken_during_a_restart(lab: Lab) -> None:
    lab.plan()
    for name in VOTERS:
        mount_disk(lab, name, 400)
    lab.up()
    lab.bucket("acme")
    lab.settle()
    for name in VOTERS[:2]:
        lab.dev("stop", name)
        use_up_inodes(lab, name)
        lab.start(name)
        require(within(30, lambda: lab.attempt("node", "list").returncode == 0), "no leader")

    done = lab.attempt("key", "revoke", "acme", "--yes")

    expect(done.returncode == 0, done.stderr, sign="No space left" in done.stderr)


def test_a_job_ends_on_volumes_without_inodes(lab: Lab) -> None:
    found_on_small_disks(lab, 400)
    lab.bucket("acme").store(200)
    use_up_inodes(lab, *STORAGE)

    lab.begin_job("acme")

    expect(within(60, lambda: lab.is_done("acme")), f"the job stands: {lab.blockers('acme')}")


def test_a_job_ends_on_volumes_whose_inodes_were_taken_during_a_restart(lab: Lab) -> None:
    found_on_small_disks(lab, 400)
    lab.bucket("acme").store(200)
    for name in STORAGE:
        lab.dev("stop", name)
        use_up_inodes(lab, name)
        lab.start(name)

    lab.begin_job("acme")

    expect(within(60, lambda: lab.is_done("acme")), f"the job stands: {lab.blockers('acme')}")


def test_a_full_node_whose_disk_fails_holds_up_no_job(lab: Lab) -> None:
    bad = failing(lab, "sync", "*/storage-4/data/segments/*", "error")
    found_on_small_disks(lab, 400, zones="abcd", env=bad.env)
    lab.bucket("acme").store(60)
    take_space(lab, "storage-4", leave=22 * MIB)
    require(within(30, lambda: full_nodes(lab)), "it is not full")
    lab.order("settings", "set", "evict_after=10s")

    bad.begin()
    lab.begin_job("acme")

    has_ended = within(45, lambda: lab.is_done("acme"))
    expect(has_ended, f"the job waits for a member with {lab.member('storage-4')['troubles']}")
