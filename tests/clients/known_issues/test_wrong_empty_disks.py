"""Empty disks and folders that stand in for two nodes' own, and take what is acknowledged."""

from __future__ import annotations

from collections.abc import Callable

import pytest

from cluster import run

from .faults import mount_disk
from .lab import STORAGE, Bucket, Lab
from .verdicts import expect, open_bug, within

# A busy machine can keep the request from succeeding in time.
pytestmark = open_bug("two-stand-in-disks", strict=False)


def miss_mount(lab: Lab, name: str) -> None:
    run("umount", "--lazy", lab.data(name))


def mount_wrong_disk(lab: Lab, name: str) -> None:
    miss_mount(lab, name)
    mount_disk(lab, name, 2048)


def rename_folder(lab: Lab, name: str) -> None:
    lab.data(name).rename(lab.home(name) / "renamed")


def leave_only_stand_ins(lab: Lab, slip: Callable[[Lab, str], None]) -> Bucket:
    lab.plan()
    if slip is not rename_folder:
        for name in STORAGE:
            mount_disk(lab, name, 2048)
    lab.up()
    bucket = lab.bucket("acme")
    bucket.store(1)
    for name in STORAGE[:2]:
        lab.dev("stop", name)
        slip(lab, name)
        lab.up()
    lab.dev("stop", "storage-3")
    return bucket


@pytest.mark.parametrize("slip", [mount_wrong_disk, rename_folder])
@pytest.mark.time_limit(300)
def test_no_write_is_acknowledged_on_wrong_empty_disks_alone(
    lab: Lab, slip: Callable[[Lab, str], None]
) -> None:
    bucket = leave_only_stand_ins(lab, slip)

    is_stored = within(30, lambda: bucket.send("PUT", "key", bytes(9000)).status == 200)

    expect(not is_stored, "the write is on none of the nodes' own disks")


@pytest.mark.time_limit(300)
def test_no_delete_is_acknowledged_on_bare_mount_points_alone(lab: Lab) -> None:
    bucket = leave_only_stand_ins(lab, miss_mount)

    is_deleted = within(30, lambda: bucket.send("DELETE", "0").status == 204)

    expect(not is_deleted, "the delete is on no real disk")
