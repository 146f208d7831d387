"""Nodes work on the volumes that the manual allows."""

from __future__ import annotations

import os
import shutil
import time
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

from cluster import MIB, run

from .lab import STORAGE, Lab, in_parallel
from .test_full_disks import put_metadata, ran_out_of_space
from .verdicts import expect, require, within


def test_a_job_ends_on_a_file_system_that_cannot_allocate(lab: Lab) -> None:
    lab.plan()
    image, data = lab.scratch / "image", lab.data("storage-1")
    data.mkdir(exist_ok=True)
    run("mkfs.ext3", "-q", "-b", "4096", image, "200M")
    run("mount", "-t", "ext4", "-o", "loop", image, data)
    lab.up()
    lab.bucket("acme").store(50)

    lab.begin_job("acme")

    ended = within(30, lambda: lab.is_done("acme"))
    blockers = lab.blockers("acme")
    expect(ended, f"the job stands: {blockers}", sign="not supported" in blockers)


def found_with_catalog_volumes(lab: Lab) -> list[Path]:
    lab.plan()
    folders = [lab.data(name) / "catalog" for name in STORAGE]
    for folder in folders:
        folder.mkdir(parents=True)
        run("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", folder)
    lab.up()
    return folders


def test_a_full_volume_of_the_catalogs_own_refuses_new_objects(lab: Lab) -> None:
    folders = found_with_catalog_volumes(lab)
    bucket = lab.bucket("acme")
    in_parallel(lambda n: put_metadata(bucket, str(n)), range(10))

    for folder in folders:
        with (folder / "foreign").open("wb") as file:
            # That is under three quarters of the headroom, and over half.
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(folder).free - 12 * MIB)

    refused = within(20, lambda: b"storage is full" in bucket.send("PUT", "probe").body)
    expect(refused, "new objects are taken")
    require(bucket.send("DELETE", "0").status == 204, "a delete failed")


def test_a_catalog_that_is_mounted_late_costs_no_node_its_disk(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(5)
    folder, volume = lab.data("storage-3") / "catalog", lab.scratch / "volume"
    lab.dev("stop", "storage-3")
    run("cp", "-a", folder, volume)
    lab.dev("start", "storage-3")
    lab.settle()

    run("mount", "--bind", volume, folder)

    signs = ("/catalog was unmounted, moved or replaced", "is older than the rest")
    require(within(30, lambda: any(it in lab.log("storage-3") for it in signs)), "it goes on")
    expect(signs[1] not in lab.log("storage-3"), "it took the mount for an old disk")


def fill(folder: Path, name: str = "foreign") -> None:
    """In one step, as a program that went on writing could take the ballast's space too."""

    def allocate() -> bool:
        with (folder / name).open("wb") as file:
            if free := shutil.disk_usage(folder).free:
                os.posix_fallocate(file.fileno(), 0, free)
        return True

    require(folder.is_mount(), "the folder is no volume")
    within(5, allocate)  # It fails if the node writes between the measuring and the taking.


def test_status_names_a_full_volume_of_the_catalogs_own(lab: Lab) -> None:
    folder = found_with_catalog_volumes(lab)[0]
    lab.settle()

    fill(folder)

    is_named = within(15, lambda: str(folder) in lab.attempt("status").stdout)
    expect(is_named, "the volume is full, and the operator is not told")


def test_no_node_ends_when_another_program_fills_the_volume_of_its_catalog(lab: Lab) -> None:
    folders = found_with_catalog_volumes(lab)
    bucket = lab.bucket("acme")
    in_parallel(lambda n: put_metadata(bucket, str(n)), range(200))

    for folder in folders:
        fill(folder)

    def has_ended() -> bool:
        return any(ran_out_of_space(lab, name) for name in STORAGE)

    # A ballast would be released within a second.
    time.sleep(3)
    for key in range(200):
        if has_ended():
            break
        with suppress(OSError, HTTPException):
            bucket.send("DELETE", str(key))
    if not has_ended():
        lab.kill("storage-1")
        lab.start("storage-1")
    expect(not within(10, has_ended), "a node ran out of space, and ended or cannot start")


def test_a_node_starts_beside_a_program_that_goes_on_filling_its_volume(lab: Lab) -> None:
    folder = found_with_catalog_volumes(lab)[0]
    bucket = lab.bucket("acme").through("storage-2")
    keys = bucket.store(600, 0, "k" * 1000)
    require(within(10, (folder / "ballast").exists), "there is no ballast")
    fill(folder)
    require(within(10, lambda: not (folder / "ballast").exists()), "the ballast stays")

    # Its ranges now need it, so it cannot stay behind.
    lab.kill("storage-3")
    for number, key in enumerate(keys):
        if number % 20 == 0:
            fill(folder, f"more-{number}")
        with suppress(OSError, HTTPException):
            bucket.send("DELETE", key)
        expect(not ran_out_of_space(lab, "storage-1"), "the node has ended, or cannot start")


def test_a_keys_folder_that_was_swapped_is_not_certified_as_erased(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(5)
    lab.settle()
    leaked = lab.admin("key", "list", "acme")[0]["fingerprint"]
    keys = lab.data("key-3") / "keys"
    require(within(30, lambda: any(keys.rglob(f"*{leaked}*"))), "the voter lacks the key")
    lab.dev("stop", "key-3")
    keys.rename(lab.scratch / "volume")
    keys.mkdir()
    lab.dev("start", "key-3")
    lab.settle()

    lab.order("reprotect", "acme", "--yes")

    disks = lab.admin("certificate", "show", "acme")["disks_outstanding"]
    expect(any(it["node"] == "key-3" for it in disks), "the volume with the key is not listed")
