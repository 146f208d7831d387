"""Key nodes that start on a disk from their past, or on none."""

from __future__ import annotations

import shutil

from cluster import run

from .lab import Lab
from .stored import unpack_format
from .verdicts import expect, open_bug, require, within


def evict(lab: Lab, name: str) -> None:
    require(within(45, lambda: lab.attempt("node", "evict", name, "--yes").returncode == 0), name)


def run_to_its_end(lab: Lab, name: str) -> None:
    lab.start(name)
    require(within(30, lambda: lab.process(name)["pid"] is None), f"{name} runs on")


def test_a_key_node_that_left_with_no_list_keeps_and_names_its_key_files(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    lab.settle()
    lab.dev("stop", "key-3")
    keys = set(lab.data("key-3").glob("keys/*.key"))
    (lab.home("key-3") / "identity/has-left").touch()  # As earlier releases leave it.

    done = lab.attempt("server", "--config", lab.config("key-3"))

    expect(done.returncode == 1 and "still has key files" in done.stderr, f"it says: {done}")
    expect(keys and all(key.exists() for key in keys), "it erased keys that may be needed")


def test_voters_that_forgot_their_successors_lead_no_second_control(lab: Lab) -> None:
    lab.found()
    lab.dev("down")
    former = ("key-2", "key-3")
    for name in former:
        run("cp", "-a", lab.home(name), lab.scratch / name)
    lab.up()
    for name in former:
        lab.dev("add", "--role", "key")
        lab.dev("stop", name)
        evict(lab, name)
    lab.order("tenant", "create", "later")
    lab.dev("down")
    for name in former:
        lab.order("erase-proof", lab.data(name))
        shutil.rmtree(lab.home(name))
        (lab.scratch / name).rename(lab.home(name))
        lab.dev("start", name, "--no-wait")

    def abandon() -> bool:
        return lab.attempt("node", "abandon", "key-1", "--yes").returncode == 0

    leads = within(30, abandon) and within(30, lambda: not lab.attempt("tenant", "list").returncode)

    expect(not leads or "later" in lab.order("tenant", "list"), "they lead, and lack a tenant")


def test_an_evicted_key_node_erases_its_keys_after_a_start_without_them(lab: Lab) -> None:
    lab.found(voters=5)
    lab.order("tenant", "create", "acme")
    lab.settle()
    lab.dev("stop", "key-5")
    evict(lab, "key-5")
    data, disk = lab.data("key-5"), lab.scratch / "disk"
    require(list(data.glob("keys/*.key")), "it had no key")
    data.rename(disk)
    run_to_its_end(lab, "key-5")
    shutil.rmtree(data)
    disk.rename(data)

    run_to_its_end(lab, "key-5")

    expect(not list(data.glob("keys/*.key")), "its key files stay")


@open_bug("unlabelled-volume-passes-for-own")
def test_a_voter_catches_up_from_its_own_volume_of_before_the_upgrade(lab: Lab) -> None:
    unpack_format(lab, 4)
    lab.order("pki", "renew", "--dir", lab.directory)
    folder, image = lab.data("key-3") / "control", lab.scratch / "image"
    run("cp", "-a", folder, image)
    lab.up()
    require(within(30, lambda: not (lab.data("key-3") / "member").exists()), "it has format 4")
    lab.dev("stop", "key-3")
    shutil.rmtree(folder)
    image.rename(folder)

    lab.start("key-3")

    within(30, lambda: lab.process("key-3")["pid"] is None or lab.member("key-3")["up"])
    is_refused = "with no superblock" in lab.log("key-3")
    expect(lab.member("key-3")["up"], "it refuses the volume", sign=is_refused)
