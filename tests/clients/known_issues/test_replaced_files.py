"""A write is acknowledged only on the file and the disk that the node reads after a restart."""

from __future__ import annotations

import ctypes
import os
import platform
import shutil
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import run

from .faults import mount_disk
from .lab import STORAGE, VOTERS, Lab
from .scenes import acme, found_with
from .test_wrong_empty_disks import refused
from .verdicts import MISHAPS, expect, require, within

pytestmark = pytest.mark.time_limit(300)

# What systemd does for `ReadWritePaths`.
AS_UNIT = """
mount --make-rslave /
mountpoint --quiet "$0" || mount --rbind "$0" "$0"
exec "$@"
"""


def replace_by_copies(lab: Lab, names: tuple[str, ...], pattern: str) -> None:
    """As `rsync` does. The nodes stand still meanwhile, so each copy is whole."""
    for name in names:
        pid = str(lab.process(name)["pid"])
        run("kill", "-STOP", pid)
        files = list(lab.data(name).rglob(pattern))
        require(files, f"{name} has no {pattern}")
        for file in files:
            Path(shutil.copy2(file, f"{file}.copy")).rename(file)
        run("kill", "-CONT", pid)


def crash_and_start(lab: Lab) -> None:
    for name in (*STORAGE, *VOTERS):
        lab.kill(name)
    lab.up()


@pytest.mark.parametrize(("files", "size"), [("*.seg", 9000), ("*.seg", 900_000), ("*.log", 9000)])
def test_writes_outlast_files_that_were_replaced_by_copies(lab: Lab, files: str, size: int) -> None:
    bucket = acme(lab)
    stored, body = bucket.store(5, size), os.urandom(size)
    replace_by_copies(lab, STORAGE, files)

    def store_five_more() -> bool:
        bucket.must("PUT", key := f"later-{len(stored)}", body)
        stored.append(key)
        return len(stored) == 10

    require(within(60, store_five_more), "the nodes take no writes")
    crash_and_start(lab)

    lost = [key for key in stored if bucket.send("GET", key).status != 200]
    expect(not lost, f"acknowledged objects are lost: {lost}")


@pytest.mark.parametrize("slip", ["small", "large", "restarted", "in-place"])
def test_a_node_fetches_what_a_stale_copy_of_its_segment_lacks(lab: Lab, slip: str) -> None:
    """No write follows the replacement, so no sync finds it."""
    bucket, data, size = acme(lab), lab.data("storage-1"), 9000 if slip == "small" else 100_000
    bucket.store(5, size)

    def copies() -> int:
        return sum(it["copies"] for it in lab.admin("inspect", str(data)))

    require(within(60, lambda: copies() >= 5), "the node lacks the first copies")
    stale = {file: shutil.copy2(file, lab.scratch) for file in data.rglob("*.seg")}
    bucket.store(20, size, prefix="later")
    require(within(60, lambda: copies() >= 25), "the node lacks the later copies")
    if slip == "restarted":
        lab.dev("stop", "storage-1")
        lab.up()
    lab.settle()
    # A file of large objects is closed within a second.
    time.sleep(3)
    for file, copy in stale.items():
        (shutil.copyfile if slip == "in-place" else os.rename)(copy, file)

    expect(within(120, lambda: copies() >= 25), "the node vouches for copies that it lacks")


def test_orders_outlast_logs_that_were_replaced_by_copies(lab: Lab) -> None:
    acme(lab)
    replace_by_copies(lab, VOTERS, "*.log")
    require(within(60, lambda: lab.order("tenant", "create", "later")), "control takes no order")

    crash_and_start(lab)

    expect(lab.attempt("key", "list", "later").returncode == 0, "the tenant is lost")


def mount_volume(point: Path) -> Path:
    """Returns a path that leads to its folder even after it is unmounted."""
    point.mkdir(exist_ok=True)
    run("mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", point)
    (point / "keyfall").mkdir()
    return Path(f"/proc/{os.getpid()}/fd/{os.open(point, os.O_RDONLY)}/keyfall")


def start_under_unit(lab: Lab, name: str, writable: Path, *options: str) -> None:
    sandbox = ("unshare", "--mount", "--propagation", "unchanged", "bash", "-ec", AS_UNIT, writable)
    run(*sandbox, os.environ["KEYFALL"], "dev", "start", name, "--dir", lab.directory, *options)


def sizes(folder: Path, pattern: str) -> dict[Path, int]:
    return {file: file.stat().st_size for file in folder.rglob(pattern)}


@pytest.mark.parametrize("writable", ["keyfall", ""], ids=["folder", "mount-point"])
def test_a_disk_that_the_host_has_unmounted_gets_no_copy(lab: Lab, writable: str) -> None:
    run("mount", "--make-rshared", "/")
    found_with(lab, "--disks=2")
    node, disk, point = "storage-1", "storage-1/1", lab.scratch / "a"
    lab.dev("stop", node)
    old = mount_volume(point)
    run("cp", "-a", f"{lab.home(node)}/disk-1/.", old)
    config = lab.config(node)
    config.write_text(config.read_text().replace('"disk-1"', f'"{point}/keyfall"'))
    start_under_unit(lab, node, point / writable)
    lab.settle()
    bucket = lab.bucket("acme")
    bucket.store(100)
    require(sizes(old, "*.seg"), "the disk got no copy")
    warned = refused(lab, "mount-not-followed")

    run("umount", "--lazy", point)
    new = mount_volume(point)

    def has_left_old_disk() -> bool:
        return bool(
            not lab.member(node)["disks"][1]["up"] if writable else sizes(new, "superblock")
        )

    expect(within(30, has_left_old_disk), "the node goes on with the old disk")
    before = sizes(old, "*.seg")
    bucket.store(100, prefix="later")
    expect(sizes(old, "*.seg") == before, "the old disk got copies")
    expect(warned == ([disk] if writable else []), f"status warned of {warned}")
    if writable:
        expect("host has unmounted" in lab.log(node), "the log does not name the cause")
        lab.dev("stop", node)
        start_under_unit(lab, node, point)
    expect(within(60, lambda: sizes(new, "*.seg")), "the new disk is not filled")


def test_a_backup_volume_that_the_host_has_unmounted_gets_no_key(lab: Lab) -> None:
    run("mount", "--make-rshared", "/")
    lab.found()
    old = mount_volume(point := lab.scratch / "backups")
    public_key = lab.order("backup", "public-key", "--backup-key", lab.scratch / "backup.key")
    lab.dev("stop", "key-1")
    with lab.config("key-1").open("a") as config:
        config.write(f'\n[backup]\ndir = "{point}/keyfall"\npublic_key = "{public_key.strip()}"\n')
    start_under_unit(lab, "key-1", point / "keyfall")
    require(within(30, lambda: sizes(old, "control.state")), "the voter makes no backup")
    expect(within(10, lambda: refused(lab, "mount-not-followed") == ["key-1"]), "no warning")

    run("umount", "--lazy", point)
    mount_volume(point)
    before = sizes(old, "*.key")
    lab.bucket("acme")

    def names_cause() -> bool:
        return "host has unmounted" in lab.order("status")

    expect(within(30, names_cause), "the backup on the old volume passes for a sound one")
    expect(before and sizes(old, "*.key") == before, "the old volume got a key")


def fail_each_statx() -> None:
    """With a seccomp filter, as before Linux 4.11. Before 5.8 it gave no mount's id."""
    statx = {"x86_64": 332, "aarch64": 291}[platform.machine()]
    load_number, skip_unless, answer, enosys, allow = 0x20, 0x15, 6, 0x50026, 0x7FFF0000
    steps = [(load_number, 0, 0, 0), (skip_unless, 0, 1, statx)]
    steps += [(answer, 0, 0, enosys), (answer, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program, set_seccomp, by_filter = struct.pack("HP", len(steps), ctypes.addressof(code)), 22, 2
    assert ctypes.CDLL(None).prctl(set_seccomp, by_filter, program, 0, 0) == 0


def test_a_bare_mount_point_is_refused_on_an_old_kernel(lab: Lab) -> None:
    def dev(*words: str) -> int:
        command = [os.environ["KEYFALL"], "dev", *words, "--dir", str(lab.directory)]
        return subprocess.run(command, preexec_fn=fail_each_statx).returncode

    lab.plan()
    mount_disk(lab, "storage-1", 2048)
    require(dev("up") == 0, "the cluster does not start")
    lab.settle()
    lab.dev("stop", "storage-1")
    run("umount", "--lazy", lab.data("storage-1"))

    dev("start", "storage-1")

    expect(within(10, lambda: refused(lab, "mount-missing") == ["storage-1"]), "it is not refused")


def test_a_disk_with_large_sectors_is_refused_for_that_cause(lab: Lab) -> None:
    lab.plan()
    run("truncate", "--size=1G", image := lab.scratch / "image")
    try:
        device = run("losetup", "--find", "--show", "--sector-size=16384", image).strip()
    except AssertionError:
        pytest.skip("such loop devices need Linux 6.15")
    try:
        run("mkfs.xfs", "-q", "-b", "size=16384", device)
        lab.data("storage-1").mkdir(exist_ok=True)
        run("mount", device, lab.data("storage-1"))
    finally:
        with suppress(*MISHAPS):
            run("losetup", "--detach", device)  # It goes with its mount.

    lab.attempt("dev", "start", "storage-1", "--no-wait", "--dir", lab.directory)

    expect(within(20, lambda: "sectors are too large" in lab.log("storage-1")), "it is not refused")


def test_a_disk_that_is_mounted_late_starts_under_the_unit(lab: Lab) -> None:
    """The unit has bound the bare folder onto itself, and the disk then hides that mount."""
    run("mount", "--make-rshared", "/")
    found_with(lab, "--disks=2")
    node, point, volume = "storage-1", lab.scratch / "a", lab.scratch / "volume"
    lab.dev("stop", node)
    run("cp", "-a", f"{lab.home(node)}/disk-1/.", mount_volume(volume))
    config = lab.config(node)
    config.write_text(config.read_text().replace('"disk-1"', f'"{point}/keyfall"'))
    (point / "keyfall").mkdir(parents=True)
    run("mount", "--bind", volume, point)
    lab.up()
    lab.dev("stop", node)
    run("umount", "--lazy", point)
    start_under_unit(lab, node, point / "keyfall", "--no-wait")
    require(within(60, lambda: refused(lab, "mount-missing")), "it takes the bare folder")

    run("mount", "--bind", volume, point)

    is_up = within(40, lambda: lab.member(node)["disks"][1]["up"])
    expect(is_up, "the disk stays down", sign="no longer a mount" in lab.log(node))
