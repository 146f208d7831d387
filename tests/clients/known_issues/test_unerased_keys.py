"""Keys and ciphertext that outlast an erasure, and volumes that pass for others."""

from __future__ import annotations

import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import MIB, run

from .faults import failing
from .lab import Lab
from .scenes import acme, insist, outstanding_after_a_job
from .stored import unpack_and_renew, unpack_left_by
from .test_departed_nodes import backup, key_files
from .test_erasure_on_devices import mount_device
from .test_former_key_nodes import evict, run_to_its_end
from .verdicts import expect, need, open_bug, require, within

pytestmark = pytest.mark.time_limit(180)


def has_addendum(lab: Lab) -> bool:
    return bool(lab.admin("certificate", "list")[0]["disks_accounted_for"])


def test_a_rotation_that_crashes_leaves_no_old_root_key_on_the_device(lab: Lab) -> None:
    lab.plan()
    device, root = mount_device(lab, "key-3", "ext4"), lab.home("key-3") / "root.key"
    fault = failing(lab, "sync", root.parent, "kill")
    lab.up(fault.env)
    old = root.read_bytes()
    fault.begin()

    lab.attempt("root-key", "rotate")

    require(within(10, lambda: lab.process("key-3")["pid"] is None), "it was not killed")
    fault.end()
    lab.up()
    lab.order("root-key", "rotate")
    expect(old not in device.read_bytes(), "the old root key is in a free block")


def take_over_a_root_key(lab: Lab) -> str:
    """Starts key-4 on the root key file of key-3, which is dead. Returns that key."""
    lab.found()
    lab.kill("key-3")
    lab.order("node", "add", "key-4=127.0.0.1", "--role", "key", "--dir", lab.directory)
    for file in lab.home("key-3").glob("root.key*"):
        shutil.move(file, lab.home("key-4") / file.name)
    lab.start("key-4")
    require(within(45, lambda: lab.member("key-4")["settled"]), "it did not settle")
    require("used-by" in lab.attempt("root-key", "rotate").stdout, "the dead node has no claim")
    return (lab.home("key-4") / "root.key").read_text()


@pytest.mark.time_limit(240)
def test_no_rotation_erases_the_root_key_of_an_abandoned_voter(lab: Lab) -> None:
    old = take_over_a_root_key(lab)

    require(within(60, lambda: lab.order("node", "abandon", "key-3", "--yes")), "it is refused")
    require(within(60, lambda: lab.member("key-3")["state"] == "evicted"), "it is not evicted")

    is_rotated = within(5, lambda: not lab.attempt("root-key", "rotate").returncode)
    expect(not is_rotated and old == (lab.home("key-4") / "root.key").read_text(), "it is erased")


def test_a_key_node_rotates_a_root_key_file_that_it_took_over(lab: Lab) -> None:
    old = take_over_a_root_key(lab)

    evict(lab, "key-3")

    is_rotated = within(20, lambda: not lab.attempt("root-key", "rotate").returncode)
    expect(is_rotated, "the marker of the evicted node prevents the rotation")
    expect(old not in (lab.home("key-4") / "root.key").read_text(), "it keeps the old key")


def test_a_destroyed_key_is_erased_from_a_full_backup_folder(lab: Lab) -> None:
    acme(lab)
    medium, leaked = lab.scratch / "medium", lab.admin("key", "list", "acme")[0]["fingerprint"]
    run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=4m", "tmpfs", medium)
    require(not backup(lab, "create", medium / "backup", "key-1").returncode, "no backup")
    with suppress(OSError):
        (medium / "foreign").write_bytes(bytes(4 * MIB))
    lab.order("reprotect", "acme", "--without-backup", "--yes")

    done = backup(lab, "create", medium / "backup", "key-1")

    is_kept = any(medium.glob(f"backup/keys/*{leaked}*"))
    expect(not is_kept, "the backup keeps the key", sign="space" in done.stderr)


def test_erasing_a_copy_of_a_volume_does_not_vouch_for_the_original(lab: Lab) -> None:
    acme(lab, 20, zones="abcd")
    lab.dev("stop", "storage-4")
    lab.order("node", "evict", "storage-4", "--wait", "--yes")
    require(outstanding_after_a_job(lab) == ["storage-4"], "its disk is not listed")
    segments = lab.data("storage-4") / "segments"
    run("cp", "-a", segments.rename(lab.scratch / "original"), segments)

    lab.dev("start", "storage-4", "--no-wait")

    expect(not within(40, lambda: has_addendum(lab)), "the original is called erased")


@open_bug("leaver-on-an-empty-directory")
def test_an_evicted_key_node_reports_a_late_erasure(lab: Lab) -> None:
    acme(lab)
    lab.dev("stop", "key-3")
    evict(lab, "key-3")
    require(outstanding_after_a_job(lab) == ["key-3"], "its disk is not listed")
    data = lab.data("key-3")
    disk = data.rename(lab.scratch / "disk")
    run_to_its_end(lab, "key-3")
    shutil.rmtree(data)
    disk.rename(data)

    run_to_its_end(lab, "key-3")

    require(not key_files(data), "it erased nothing")
    expect(within(3, lambda: has_addendum(lab)), "its erased disk stays outstanding")


def test_an_offline_backup_refuses_a_strangers_audit_with_no_superblock(lab: Lab) -> None:
    other = Lab(lab.scratch / "other", tls=False)
    acme(other)
    other.dev("down")
    unpack_and_renew(lab, 4)
    audit = lab.data("key-1") / "audit"
    shutil.rmtree(audit)
    (other.data("key-1") / "audit").rename(audit)
    (audit / "superblock").unlink()

    backup(lab, "create", lab.scratch / "backup", "key-1", "--offline")

    expect(not any(lab.scratch.glob("backup/audit/n*")), "the backup has another cluster's chains")


@open_bug("strangers-volume-at-the-upgrade")
def test_a_certificate_of_format_4_lists_a_volume_that_a_peers_replaced(lab: Lab) -> None:
    """Under that release, key-2 got the root key and the `keys/` of key-1 before a job."""
    unpack_left_by(lab, "8b37ca8", "peers-keys")

    lab.up()

    insist(lab, "certificate", "show", "acme")
    disks = lab.admin("certificate", "show", "acme")["disks_outstanding"]
    expect(any(it["node"] == "key-2" for it in disks), "the volume with the key is not listed")


def test_segments_that_were_moved_by_copying_serve_and_the_original_is_listed(lab: Lab) -> None:
    bucket = acme(lab, 5)
    lab.dev("stop", "storage-3")
    segments = lab.data("storage-3") / "segments"
    run("cp", "-a", segments.rename(lab.scratch / "original"), segments)

    lab.up()

    bucket.must("GET", "0")
    expect(outstanding_after_a_job(lab) == ["storage-3"], "the original is not listed")


def test_a_restore_writes_to_no_volume_of_another_cluster_that_has_no_superblock(lab: Lab) -> None:
    other = Lab(lab.scratch / "other", tls=False)
    acme(other)
    other.dev("down")
    unpack_and_renew(lab, 4)
    folder = lab.scratch / "backup"
    require(not backup(lab, "create", folder, "key-1", "--offline").returncode, "no backup")

    for name in ("audit", "keys"):
        volume = lab.data("key-1") / name
        own = volume.rename(lab.scratch / name)
        (other.data("key-1") / name).rename(volume)
        (volume / "superblock").unlink()
        before = set(volume.iterdir())
        said = backup(lab, "restore", folder, "key-1").stderr
        is_refused = f"the {name} of another cluster" in said
        expect(is_refused and set(volume.iterdir()) == before, f"it took the {name}: {said}")
        shutil.rmtree(volume)
        own.rename(volume)


def test_the_api_warns_of_what_an_old_certificate_leaves_out(lab: Lab) -> None:
    unpack_and_renew(lab, 4)
    lab.up()

    connection, headers = lab.connect("key-1"), {"Authorization": f"Bearer {lab.token}"}
    connection.request("GET", "/v1/tenants/finished/certificate", headers=headers)

    warning = connection.getresponse().getheader("Keyfall-Warning", "")

    expect("may be too early" in warning, "the API gives no warning")


def test_a_backup_on_btrfs_is_not_said_to_have_erased_a_key(lab: Lab) -> None:
    need(shutil.which("mkfs.btrfs") and "btrfs" in Path("/proc/filesystems").read_text(), "btrfs")
    acme(lab)
    medium, image = lab.scratch / "medium", lab.scratch / "image"
    run("truncate", "--size=200M", image)
    run("mkfs.btrfs", "--quiet", image)
    run("mount", "--mkdir", "-o", "loop", image, medium)
    refusal = backup(lab, "create", medium / "backup", "key-1")
    expect("--allow-copy-on-write" in refusal.stderr and refusal.returncode, "it is not refused")
    expect(not any(medium.iterdir()) and not lab.admin("backup", "list"), "it was begun")
    allowed = backup(lab, "create", medium / "backup", "key-1", "--allow-copy-on-write")
    require(not allowed.returncode, "no backup")
    lab.order("reprotect", "acme", "--without-backup", "--yes")

    done = backup(lab, "create", medium / "backup", "key-1")

    expect("copy-on-write" in done.stderr, "the command gives no warning")
    require(within(30, lambda: "-from-backup" in lab.order("audit", "list")), "nothing is audited")
    expect("erase-from-backup" not in lab.order("audit", "list"), "the key is called erased")


def test_a_strangers_segments_whose_superblock_does_not_read_stop_the_start(lab: Lab) -> None:
    lab.found()
    for name in ("storage-1", "storage-2"):
        lab.dev("stop", name)
    segments = lab.data("storage-1") / "segments"
    segments.rename(lab.scratch / "own")
    (lab.data("storage-2") / "segments").rename(segments)
    fault = failing(lab, "read", segments / "superblock", "error", offset=-1)
    fault.begin()

    lab.start("storage-1", env=fault.env)

    has_ended = within(30, lambda: lab.process("storage-1")["pid"] is None)
    expect(has_ended and "segments/superblock" in lab.log("storage-1"), "it runs on them")
