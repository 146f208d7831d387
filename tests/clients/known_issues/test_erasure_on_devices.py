"""A key that is called erased is in no block of the device."""

from __future__ import annotations

import shutil
from pathlib import Path

import pytest

from cluster import run

from .lab import Lab


def mount_device(lab: Lab, name: str, kind: str, *making: str) -> Path:
    """Moves the node's whole folder to a device that knows no discards, and returns its image."""
    home, image, before = lab.home(name), lab.scratch / f"{name}.img", lab.scratch / name
    run("truncate", "--size=500M", image)
    run(f"mkfs.{kind}", "-q", *making, image)
    home.rename(before)
    home.mkdir()
    run("mount", "-o", "loop,nodiscard", image, home)
    run("cp", "-a", f"{before}/.", home)
    shutil.rmtree(before)
    return image


def test_erased_key_files_and_old_root_keys_are_gone_from_the_device(lab: Lab) -> None:
    lab.plan()
    device, root = mount_device(lab, "key-1", "ext4"), lab.home("key-1") / "root.key"
    lab.up()
    lab.bucket("acme")
    lab.order("root-key", "rotate")
    fingerprint = lab.admin("key", "list", "acme")[0]["fingerprint"]
    [file] = lab.data("key-1").glob(f"keys/*{fingerprint}*")
    secrets = [file.read_bytes(), root.read_bytes()]
    assert [it in device.read_bytes() for it in secrets] == [True, True]

    assert "key-1" in lab.admin("reprotect", "acme", "--yes")["key_nodes_erased"]
    lab.order("root-key", "rotate")

    assert [it in device.read_bytes() for it in secrets] == [False, False]


def test_no_erasure_is_claimed_on_a_copy_on_write_volume(lab: Lab) -> None:
    lab.plan()
    mount_device(lab, "key-1", "btrfs")
    lab.up()
    lab.bucket("acme")

    def outstanding() -> list[str]:
        certificate = lab.admin("reprotect", "acme", "--again", "--yes")
        disks = certificate["disks_outstanding"]
        nodes = [it["node"] for it in disks if "copy-on-write" in it["reason"]]
        assert not set(nodes) & set(certificate["key_nodes_erased"])
        return nodes

    assert outstanding() == ["key-1"]
    rotation = lab.attempt("root-key", "rotate")
    assert (rotation.returncode, "key-1 is replaced but NOT" in rotation.stderr) == (1, True)

    lab.dev("stop", "key-1")
    run("cp", "-a", lab.home("key-1"), lab.scratch / "moved")
    run("umount", lab.home("key-1"))
    run("cp", "-a", f"{lab.scratch}/moved/.", lab.home("key-1"))
    lab.dev("start", "key-1")
    lab.settle()
    # The former device has the key that was active at the move, and no later one.
    assert [outstanding(), outstanding()] == [["key-1"], []]
    statement = ("--node", "key-1", "--statement", "wiped", "--yes")
    lab.order("certificate", "disk-destroyed", "acme", *statement)


def test_a_new_key_node_refuses_a_copy_on_write_volume(lab: Lab) -> None:
    lab.plan()
    mount_device(lab, "key-1", "btrfs")
    # A refused start must not make the node pass for one that has run.
    for _ in range(2):
        with lab.serving(lab.config("key-1")) as node:
            assert node.wait(30) == 1
        assert "copy-on-write" in lab.log("key-1")


def test_a_certificate_lists_each_key_node_whose_ext4_journals_its_keys(lab: Lab) -> None:
    lab.plan()
    mount_device(lab, "key-1", "ext4", "-O", "inline_data")
    # No table of mounts shows an option that is the file system's default.
    image = mount_device(lab, "key-2", "ext4")
    run("umount", lab.home("key-2"))
    run("tune2fs", "-o", "journal_data", image)
    run("mount", "-o", "loop", image, lab.home("key-2"))
    mount_device(lab, "key-3", "xfs")
    lab.up()
    lab.bucket("acme")

    certificate = lab.admin("reprotect", "acme", "--yes")

    assert [it["node"] for it in certificate["disks_outstanding"]] == ["key-1", "key-2"]
    assert certificate["key_nodes_erased"] == ["key-3"]
    assert "key-1, key-2 is replaced but NOT" in lab.attempt("root-key", "rotate").stderr


@pytest.mark.parametrize("kind", ["inline_data", "overlay"])
def test_a_new_key_node_refuses_a_volume_that_may_keep_its_keys(lab: Lab, kind: str) -> None:
    lab.plan()
    home = lab.home("key-1")
    if kind == "overlay":
        upper, work = lab.scratch / "layers/upper", lab.scratch / "layers/work"
        run("mount", "--mkdir", "-t", "tmpfs", "tmpfs", upper.parent)
        run("mkdir", upper, work)
        layers = f"lowerdir={home},upperdir={upper},workdir={work}"
        run("mount", "-t", "overlay", "-o", layers, "overlay", home)
    else:
        mount_device(lab, "key-1", "ext4", "-O", kind)

    with lab.serving(lab.config("key-1")) as node:
        assert node.wait(30) == 1

    assert "--allow-copy-on-write" in lab.log("key-1")
