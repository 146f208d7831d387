"""What stays on a disk that should go, and what goes that should stay."""

from __future__ import annotations

import json
import os
import shutil

from cluster import MIB, run

from .lab import VOTERS, Lab
from .stored import unpack_format
from .test_procedures import back_up, restore
from .verdicts import expect, require, within


def test_a_keys_folder_that_was_swapped_before_format_4_is_listed(lab: Lab) -> None:
    unpack_format(lab, 3)
    lab.order("pki", "renew", "--dir", lab.directory)
    keys = lab.data("key-3") / "keys"
    keys.rename(lab.scratch / "volume")
    keys.mkdir()
    lab.order("migrate", "--dir", lab.directory)
    lab.dev("up")
    lab.settle()

    lab.order("reprotect", "finished", "--without-backup", "--yes")

    disks = lab.admin("certificate", "show", "finished")["disks_outstanding"]
    expect(any(it["node"] == "key-3" for it in disks), "the volume with the key is not listed")


def revoke_a_lost_key(lab: Lab) -> None:
    bucket = lab.bucket("acme")
    backup = back_up(lab, "backup")
    lab.order("key", "rotate", "acme")
    bucket.store(10)
    restore(lab, backup, backup, backup)
    lab.dev("up")
    require(within(30, lambda: lab.order("key", "revoke", "acme", "--yes")), "orders are refused")
    lab.order("sweep", "resume", "acme", "--without-backup")


def test_a_drain_ends_beside_a_chunk_under_a_lost_and_revoked_key(lab: Lab) -> None:
    lab.found(zones="abcd")
    revoke_a_lost_key(lab)

    lab.order("node", "drain", "storage-3", "--yes")

    is_drained = within(40, lambda: lab.member("storage-3")["state"] == "drained", every=1)
    expect(is_drained, f"it waits for {lab.member('storage-3')['blockers']}")


def test_a_refill_ends_beside_a_chunk_under_a_lost_and_revoked_key(lab: Lab) -> None:
    lab.found()
    revoke_a_lost_key(lab)

    lab.dev("stop", "storage-3")
    shutil.rmtree(lab.data("storage-3"))
    lab.dev("start", "storage-3", "--no-wait")

    require(within(30, lambda: lab.member("storage-3")["incarnation"] == 2), "it does not start")
    is_filled = within(40, lambda: lab.member("storage-3")["groups_unfilled"] == 0, every=1)
    said = json.dumps([lab.admin("node", "list"), lab.admin("status")])
    expect(is_filled, "its groups stay short of a copy", sign="fill-failing" in said)


def test_another_nodes_catalog_is_not_erased(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(5)
    folder, volume = lab.data("storage-3") / "catalog", lab.scratch / "volume"
    lab.dev("stop", "storage-2")
    run("cp", "-a", lab.data("storage-2") / "catalog", volume)
    lab.dev("start", "storage-2")
    lab.settle()
    lab.dev("stop", "storage-3")
    run("mount", "--bind", volume, folder)
    require((volume / "1").exists(), "the copy has no catalog")

    lab.start("storage-3")

    def is_refused() -> bool:
        return "holds the catalog of storage-2" in lab.log("storage-3")

    within(30, lambda: is_refused() or not (volume / "1").exists())
    expect((volume / "1").exists(), "the node has erased it")
    expect(is_refused(), "the node does not refuse it")


def test_an_empty_disk_does_not_erase_another_clusters_catalog(lab: Lab) -> None:
    lab.found()
    lab.dev("down")
    volume = lab.scratch / "volume"
    (lab.data("storage-3") / "catalog").rename(volume)
    shutil.rmtree(lab.directory)
    lab.found()
    lab.dev("stop", "storage-3")
    shutil.rmtree(lab.data("storage-3"))
    (lab.data("storage-3") / "catalog").mkdir(parents=True)
    run("mount", "--bind", volume, lab.data("storage-3") / "catalog")
    require((volume / "1").exists(), "the volume has no catalog")

    lab.start("storage-3")

    def is_refused() -> bool:
        return "holds the catalog of storage-3 of another cluster" in lab.log("storage-3")

    expect(not within(30, lambda: not (volume / "1").exists()), "the node has erased it")
    expect(is_refused(), "the node does not refuse it")


def test_a_node_that_was_evicted_while_down_erases_its_replicas(lab: Lab) -> None:
    lab.found(zones="abcd")
    lab.bucket("acme").store(5)
    lab.dev("stop", "storage-3")
    lab.order("node", "evict", "storage-3", "--yes")
    require(within(45, lambda: lab.member("storage-3")["state"] == "evicted"), "it stays")
    catalog = lab.data("storage-3") / "catalog/1"
    require(catalog.exists(), "it had no catalog")

    lab.dev("start", "storage-3", "--no-wait")

    is_erased = within(30, lambda: not catalog.exists())
    expect(is_erased, "it keeps names and metadata", sign=lab.member("storage-3")["up"])


def test_scheduled_rotation_leaves_space_for_a_revocation(lab: Lab) -> None:
    lab.plan()
    volumes = [lab.data(name) for name in VOTERS]
    for volume in volumes:
        volume.mkdir(exist_ok=True)
        run("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", volume)
    lab.up()
    require(lab.api("/tenants", {"names": [f"t{n}" for n in range(100)]}).status == 200, "refused")
    for volume in volumes:
        with (volume / "foreign").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(volume).free - 2 * MIB)
    lab.order("key", "rotate", "--all", "--every", "1s")
    within(35, lambda: all(shutil.disk_usage(volume).free < 16384 for volume in volumes))

    done = lab.attempt("key", "revoke", "t0", "--yes")

    expect(done.returncode == 0, "the revocation fails", sign="No space left" in done.stderr)
    for volume in volumes:
        (volume / "foreign").unlink()
    versions = len(lab.admin("key", "list", "t1"))
    require(within(20, lambda: len(lab.admin("key", "list", "t1")) > versions), "rotation stands")
