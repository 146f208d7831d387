"""Key nodes that start on a disk from their past, or on none."""

from __future__ import annotations

import shutil

import pytest

from cluster import run

from .faults import failing
from .lab import Lab
from .stored import unpack_and_renew
from .verdicts import expect, require, within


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


def test_an_evicted_key_node_erases_its_keys_though_it_died_once_its_root_key_was_gone(
    lab: Lab,
) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    lab.settle()
    lab.dev("stop", "key-3")
    evict(lab, "key-3")
    home, data = lab.home("key-3"), lab.data("key-3")
    require(list(data.glob("keys/*.key")) and (home / "root.key").exists(), "it had no key")
    disk = data.rename(lab.scratch / "disk")
    fault = failing(lab, "sync", home / "identity/has-left.draft", "kill").begin()
    lab.attempt("server", "--config", lab.config("key-3"), env=fault.env)
    require(not (home / "root.key").exists(), "it died too soon")
    require(not (home / "identity/has-left").exists(), "it died too late")
    lab.attempt("server", "--config", lab.config("key-3"))
    require((home / "identity/has-left").exists(), "it has not left")
    shutil.rmtree(data)
    disk.rename(data)

    done = lab.attempt("server", "--config", lab.config("key-3"))

    expect(not list(data.glob("keys/*.key")), f"its key files stay: {done.stderr}")


def upgrade_and_put_back(lab: Lab, source: str, folders: list[str]) -> None:
    """Leaves key-3 down, with the folders that `source` had before the upgrade."""
    unpack_and_renew(lab, 4)
    image = lab.scratch / "image"
    run("cp", "-a", lab.data(source), image)
    lab.up()
    require(within(30, lambda: not (lab.data("key-3") / "member").exists()), "it has format 4")
    lab.dev("stop", "key-3")
    for folder in folders:
        shutil.rmtree(lab.data("key-3") / folder)
        (image / folder).rename(lab.data("key-3") / folder)


@pytest.mark.parametrize("folders", ["control", "audit", "control+audit"])
def test_a_voter_catches_up_from_its_own_volume_of_before_the_upgrade(
    lab: Lab, folders: str
) -> None:
    upgrade_and_put_back(lab, "key-3", folders.split("+"))

    lab.start("key-3")

    within(30, lambda: lab.process("key-3")["pid"] is None or lab.member("key-3")["up"])
    is_refused = "with no superblock" in lab.log("key-3")
    expect(lab.member("key-3")["up"], "it refuses the volume", sign=is_refused)
    expect(not is_refused, "it refuses the volume")
    lab.settle()


def test_an_upgraded_voter_refuses_another_voters_control_of_before_the_upgrade(lab: Lab) -> None:
    upgrade_and_put_back(lab, "key-2", ["control"])

    def contents() -> dict[str, bytes]:
        files = (lab.data("key-3") / "control").rglob("*")
        return {str(it): it.read_bytes() for it in files if it.is_file()}

    before = contents()

    run_to_its_end(lab, "key-3")

    expect(contents() == before, "it wrote to another voter's volume")


@pytest.mark.parametrize("folder", ["control", "audit"])
def test_an_upgraded_voter_refuses_another_clusters_volume(lab: Lab, folder: str) -> None:
    lab.found()
    lab.order("tenant", "create", "stranger")
    require(within(30, lambda: lab.audit("stranger")), "its audit names no tenant")
    lab.dev("down")
    strangers = (lab.data("key-3") / folder).rename(lab.scratch / "strangers")
    (strangers / "superblock").unlink()
    shutil.rmtree(lab.directory)
    upgrade_and_put_back(lab, "key-3", [])
    shutil.rmtree(lab.data("key-3") / folder)
    strangers = strangers.rename(lab.data("key-3") / folder)

    run_to_its_end(lab, "key-3")

    require(f"{folder} holds" in lab.log("key-3"), "it ended for another reason")
    expect(not (strangers / "superblock").exists(), "it claimed the volume")
