"""Backups that keep an erased key, or are of the wrong cluster."""

from __future__ import annotations

import shutil
from pathlib import Path

from cluster import run

from .lab import Lab
from .scenes import acme
from .test_departed_nodes import backup
from .verdicts import expect, need, open_bug, require


@open_bug("erased-keys-stay-on-the-disk", strict=False)
def test_a_key_that_a_backup_on_btrfs_has_erased_is_gone_from_the_device(lab: Lab) -> None:
    """The file system may happen to use the block again."""
    need(shutil.which("mkfs.btrfs") and "btrfs" in Path("/proc/filesystems").read_text(), "btrfs")
    acme(lab)
    medium, image = lab.scratch / "medium", lab.scratch / "image"
    run("truncate", "--size=200M", image)
    run("mkfs.btrfs", "--quiet", image)
    run("mount", "--mkdir", "-o", "loop,nodiscard", image, medium)
    leaked = f"backup/keys/*{lab.admin('key', 'list', 'acme')[0]['fingerprint']}*"
    require(not backup(lab, "create", medium / "backup", "key-1").returncode, "no backup")
    [secret] = [file.read_bytes() for file in medium.glob(leaked)]
    run("sync", "--file-system", medium)
    lab.order("reprotect", "acme", "--yes")

    require(not backup(lab, "create", medium / "backup", "key-1").returncode, "no update")

    require(not any(medium.glob(leaked)), "the backup keeps the key's file")
    run("umount", medium)
    expect(secret not in image.read_bytes(), "the key's file is in a free block")


@open_bug("offline-backup-copies-strangers-audit")
def test_an_offline_backup_refuses_a_namesakes_directory_that_came_with_its_root_key(
    lab: Lab,
) -> None:
    other = Lab(lab.scratch / "other", tls=False)
    acme(other)
    other.dev("down")
    lab.plan()
    other.data("key-1").rename(lab.data("key-1"))
    shutil.copy(other.home("key-1") / "root.key", lab.home("key-1"))

    done = backup(lab, "create", lab.scratch / "backup", "key-1", "--offline")

    expect(done.returncode, "it backs up another cluster")
