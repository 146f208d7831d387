"""Empty disks and folders that stand in for two nodes' own."""

from __future__ import annotations

from collections.abc import Callable

import pytest

from cluster import run

from .faults import mount_disk
from .lab import STORAGE, Bucket, Lab
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(300)


def miss_mount(lab: Lab, name: str) -> None:
    run("umount", "--lazy", lab.data(name))


def mount_wrong_disk(lab: Lab, name: str) -> None:
    miss_mount(lab, name)
    mount_disk(lab, name, 2048)


def mistype_data_dir(lab: Lab, name: str) -> None:
    lab.config(name).write_text(lab.config(name).read_text().replace('"data"', '"dta"'))


def rename_folder(lab: Lab, name: str) -> None:
    lab.data(name).rename(lab.home(name) / "renamed")


def move_folder_away(lab: Lab, name: str) -> None:
    lab.data(name).rename(lab.scratch / name)


def found(lab: Lab, on_mounts: bool) -> Bucket:
    lab.plan()
    for name in STORAGE if on_mounts else ():
        mount_disk(lab, name, 2048)
    lab.up()
    bucket = lab.bucket("acme")
    bucket.store(1)
    return bucket


def is_refused(lab: Lab, name: str) -> bool:
    """Starts the node, and waits until it serves or control has refused it."""
    earlier = len(lab.log(name))
    lab.start(name)

    def has_refusal() -> bool:
        return "It may not start" in lab.log(name)[earlier:]

    require(within(60, lambda: has_refusal() or lab.is_ready(name)), f"{name} does not start")
    return has_refusal()


def restart_two_after(lab: Lab, slip: Callable[[Lab, str], None]) -> None:
    for name in STORAGE[:2]:
        lab.dev("stop", name)
        slip(lab, name)
        if not is_refused(lab, name) and all(node["pid"] for node in lab.nodes()):
            lab.settle()


def refused(lab: Lab, kind: str) -> list[str]:
    return [it["node"] for it in lab.admin("status")["problems"] if it["kind"] == kind]


def is_acknowledged(lab: Lab, bucket: Bucket, method: str, key: str, body: bytes = b"") -> bool:
    """Through any node that runs."""
    names = [it["name"] for it in lab.nodes() if it["pid"] and it["name"] in STORAGE]
    return any(bucket.through(name).send(method, key, body).status < 300 for name in names)


MOVED = pytest.param(move_folder_away, marks=open_bug("two-stand-in-disks"))


@pytest.mark.parametrize("slip", [mount_wrong_disk, mistype_data_dir, rename_folder, MOVED])
def test_no_write_is_acknowledged_on_wrong_empty_disks_alone(
    lab: Lab, slip: Callable[[Lab, str], None]
) -> None:
    bucket = found(lab, on_mounts=slip is mount_wrong_disk)
    restart_two_after(lab, slip)
    lab.dev("stop", "storage-3")

    is_stored = within(30, lambda: is_acknowledged(lab, bucket, "PUT", "key", bytes(9000)))

    expect(not is_stored, "the write is on none of the nodes' own disks")
    expect(refused(lab, "other-disk") == ["storage-2"], "status does not name the second node")
    lab.order("node", "resume", "storage-2")
    lab.up()
    bucket.must("GET", "0")


def test_directories_that_are_emptied_beside_their_copies_are_refilled(lab: Lab) -> None:
    bucket = found(lab, on_mounts=False)
    for name in STORAGE[:2]:
        lab.dev("stop", name)
        run("cp", "-a", "--sparse=always", lab.data(name), lab.home(name) / "copy")
        run("rm", "-r", lab.data(name))

        expect(not is_refused(lab, name), "a copy passes for the renamed directory")
        lab.settle()
    bucket.must("GET", "0")


def test_no_delete_is_acknowledged_on_bare_mount_points_alone(lab: Lab) -> None:
    bucket = found(lab, on_mounts=True)
    for name in STORAGE[:2]:
        (lab.home(name) / "disk").mkdir()
        run("mount", "--bind", lab.data(name), lab.home(name) / "disk")
    restart_two_after(lab, miss_mount)
    lab.dev("stop", "storage-3")

    is_deleted = is_acknowledged(lab, bucket, "DELETE", "0")

    expect(not is_deleted, "the delete is on no real disk")
    expect(refused(lab, "mount-missing") == list(STORAGE[:2]), "status does not name the nodes")
    for name in STORAGE[:2]:
        run("mount", "--bind", lab.home(name) / "disk", lab.data(name))
    lab.up()
    bucket.must("GET", "0")
    expect(lab.member("storage-1")["incarnation"] == 1, "the refusal cost the node its disk")


def test_no_write_is_acknowledged_on_bare_mount_points_alone(lab: Lab) -> None:
    bucket = found(lab, on_mounts=True)
    lab.dev("stop", "storage-1")
    miss_mount(lab, "storage-1")

    expect(is_refused(lab, "storage-1"), "it runs on a bare mount point")

    lab.order("node", "resume", "storage-1")
    expect(not is_refused(lab, "storage-1"), "the operator's word does not count")
    lab.settle()
    lab.dev("stop", "storage-2")
    miss_mount(lab, "storage-2")
    expect(is_refused(lab, "storage-2"), "the word for one node counts for another")
    lab.dev("stop", "storage-3")
    expect(not is_acknowledged(lab, bucket, "PUT", "key", bytes(9000)), "it is on no real disk")


def test_a_key_voter_on_a_bare_mount_point_gets_no_key(lab: Lab) -> None:
    lab.plan()
    mount_disk(lab, "key-1", 2048)
    lab.up()
    lab.bucket("acme")
    lab.dev("stop", "key-1")
    miss_mount(lab, "key-1")

    expect(is_refused(lab, "key-1"), "it runs on a bare mount point")

    expect(not list(lab.data("key-1").glob("keys/*.key")), "keys lie beneath the mount")
    expect(refused(lab, "mount-missing") == ["key-1"], "status does not name it")
    lab.order("node", "resume", "key-1")
    lab.up()
    require(list(lab.data("key-1").glob("keys/*.key")), "its keys lie elsewhere")


@pytest.mark.parametrize("folder", ["segments", "catalog"])
def test_a_folder_that_was_a_mount_and_is_none_is_refused(lab: Lab, folder: str) -> None:
    lab.plan()
    volume, path = lab.scratch / "volume", lab.data("storage-1") / folder
    volume.mkdir()
    path.mkdir(parents=True)
    run("mount", "--bind", volume, path)
    lab.up()
    lab.dev("stop", "storage-1")
    run("umount", "--lazy", path)

    expect(is_refused(lab, "storage-1"), "it fills the folder beneath the mount")

    run("mount", "--bind", volume, path)
    lab.up()
    expect(lab.member("storage-1")["incarnation"] == 1, "the refusal cost the node its disk")
