"""Telling a bare mount point from the volume that belongs on it, whatever came before."""

from __future__ import annotations

import pytest

from cluster import run

from .faults import mount_disk
from .lab import STORAGE, Lab
from .verdicts import expect, within


def miss_mount(lab: Lab, name: str) -> None:
    lab.dev("stop", name)
    run("umount", "--lazy", lab.data(name))


def marked(lab: Lab) -> list[str]:
    return [it["node"] for it in lab.admin("status")["warnings"] if it["kind"] == "mount-missing"]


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

    warned = marked(lab)
    lab.dev("stop", "storage-3")
    is_stored = within(10, lambda: bucket.send("PUT", "key", bytes(9000)).status == 200)
    expect(not is_stored, f"the write is on no real disk, and status warns of {warned}")
    expect(warned == list(STORAGE[:2]), f"status warns of {warned}")


@pytest.mark.time_limit(300)
def test_a_deep_folder_that_is_bound_in_its_place_is_no_bare_mount_point(lab: Lab) -> None:
    """A container's volume is such a folder."""
    lab.plan()
    data, volume = lab.data("storage-1"), lab.home("storage-1") / "docker/volumes/keyfall/_data"
    volume.mkdir(parents=True)
    data.mkdir(exist_ok=True)
    run("mount", "--bind", volume, data)
    lab.up()

    miss_mount(lab, "storage-1")
    lab.up()
    is_noticed = within(20, lambda: marked(lab) == ["storage-1"])
    lab.dev("stop", "storage-1")
    run("mount", "--bind", volume, data)
    lab.up()

    expect(within(20, lambda: not marked(lab)), "its own volume is taken for a bare mount point")
    expect(is_noticed, "the bare mount point was not noticed")
