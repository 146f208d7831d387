"""Telling a bare mount point from the volume that belongs on it, whatever came before."""

from __future__ import annotations

import pytest

from cluster import run

from .faults import mount_disk
from .lab import STORAGE, Lab
from .test_wrong_empty_disks import is_refused, refused
from .verdicts import expect


def miss_mount(lab: Lab, name: str) -> None:
    lab.dev("stop", name)
    run("umount", "--lazy", lab.data(name))


@pytest.mark.time_limit(300)
def test_a_missed_mount_is_noticed_after_a_disks_replacement(lab: Lab) -> None:
    lab.plan()
    for name in STORAGE:
        mount_disk(lab, name, 2048)
    lab.up()
    miss_mount(lab, "storage-1")
    expect(is_refused(lab, "storage-1"), "the bare mount point was not noticed")
    lab.order("node", "resume", "storage-1")
    lab.up()
    lab.dev("stop", "storage-1")
    mount_disk(lab, "storage-1", 2048)
    lab.up()

    miss_mount(lab, "storage-1")

    expect(is_refused(lab, "storage-1"), "it runs on the mount point that it used before")
    expect(refused(lab, "mount-missing") == ["storage-1"], "status does not name it")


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
    expect(is_refused(lab, "storage-1"), "the bare mount point was not noticed")
    run("mount", "--bind", volume, data)

    expect(not is_refused(lab, "storage-1"), "its own volume is taken for a bare mount point")


@pytest.mark.time_limit(300)
def test_a_bare_mount_point_is_noticed_though_systemd_binds_it(lab: Lab) -> None:
    """`ReadWritePaths` binds a folder onto itself. The node has first run without that."""
    lab.plan()
    mount_disk(lab, "storage-1", 2048)
    config, folder = lab.config("storage-1"), lab.data("storage-1") / "keyfall"
    config.write_text(config.read_text().replace('"data"', '"data/keyfall"'))
    lab.up()

    miss_mount(lab, "storage-1")
    folder.mkdir()
    run("mount", "--bind", folder, folder)

    expect(is_refused(lab, "storage-1"), "the bare mount point was not noticed")
