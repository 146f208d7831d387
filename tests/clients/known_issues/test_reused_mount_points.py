"""A bare mount point on which its node had run before it got a new disk."""

from __future__ import annotations

import pytest

from cluster import run

from .faults import mount_disk
from .lab import STORAGE, Lab
from .verdicts import expect, within


def miss_mount(lab: Lab, name: str) -> None:
    lab.dev("stop", name)
    run("umount", "--lazy", lab.data(name))


@pytest.mark.time_limit(300)
def test_a_missed_mount_is_noticed_after_a_disks_replacement(lab: Lab) -> None:
    lab.plan()
    for name in STORAGE:
        mount_disk(lab, name, 2048)
    lab.up()
    bucket = lab.bucket("acme")
    for name in STORAGE[:2]:
        miss_mount(lab, name)
        lab.up()
        lab.dev("stop", name)
        mount_disk(lab, name, 2048)
        lab.up()

    for name in STORAGE[:2]:
        miss_mount(lab, name)
        lab.up()

    warned = [it["node"] for it in lab.admin("status")["warnings"] if it["kind"] == "mount-missing"]
    lab.dev("stop", "storage-3")
    is_stored = within(10, lambda: bucket.send("PUT", "key", bytes(9000)).status == 200)
    expect(not is_stored, f"the write is on no real disk, and status warns of {warned}")
    expect(warned == list(STORAGE[:2]), f"status warns of {warned}")
