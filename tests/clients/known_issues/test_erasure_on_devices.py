"""A key that is called erased is in no block of the device."""

from __future__ import annotations

import shutil
from pathlib import Path

from cluster import run

from .lab import Lab


def mount_device(lab: Lab, name: str, kind: str) -> Path:
    """Moves the node's whole folder to a device that knows no discards, and returns its image."""
    home, image, before = lab.home(name), lab.scratch / f"{name}.img", lab.scratch / name
    run("truncate", "--size=500M", image)
    run(f"mkfs.{kind}", "-q", image)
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
