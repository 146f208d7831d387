"""A voter that was evicted after a backup, and starts while control is restored from it."""

from __future__ import annotations

import shutil

import pytest

from .lab import STORAGE, VOTERS, Lab
from .scenes import insist, problems
from .test_former_key_nodes import evict
from .test_procedures import back_up
from .verdicts import expect, require, within

REJOINED = "evicted-node-rejoined"
REPORT_THEFT = ("incident", "open", "--key-node", "key-3", "--yes")


def restore_beside_a_later_key(lab: Lab, is_stolen: bool, restored: tuple[str, ...]) -> str:
    """Returns that key's fingerprint. Only key-1 runs, so control could not evict a voter yet."""
    lab.found()
    lab.bucket("acme")
    lab.settle()
    old = back_up(lab, "old")
    lab.kill("key-3")
    evict(lab, "key-3")
    lab.order(*(REPORT_THEFT if is_stolen else ("key", "rotate", "acme")))
    later = str(lab.admin("key", "list", "acme")[1]["fingerprint"])
    new = back_up(lab, "new")
    lab.dev("down")
    for name in {*VOTERS[:2], *restored}:
        shutil.rmtree(lab.data(name))
    steps = [(name, old, ["--control"]) for name in restored] + [("key-1", new, [])]
    for name, folder, options in steps:
        node = ("--node", lab.config(name), "--backup-key", folder.with_suffix(".key"))
        lab.order("backup", "restore", folder, *options, *node)
    lab.dev("start", "key-1", "--no-wait")

    def is_founded() -> bool:
        lab.attempt("node", "skip-recovery", "key-1", "--yes")
        return bool(lab.member("key-1")["up"])

    require(within(60, is_founded), "control was not restored")
    return later


@pytest.mark.time_limit(300)
@pytest.mark.parametrize("is_stolen", [False, True])
def test_an_evicted_voter_gets_no_later_key_from_a_restored_control(
    lab: Lab, is_stolen: bool
) -> None:
    later = restore_beside_a_later_key(lab, is_stolen, ("key-1",))

    def has_asked() -> bool:
        if not lab.process("key-3")["pid"]:  # It first sets its state aside, and exits.
            lab.dev("start", "key-3", "--no-wait")
        return bool(lab.member("key-3")["up"]) or "not on this host" in lab.log("key-3")

    require(within(60, has_asked), "the evicted voter did not ask to join")
    for name in STORAGE:
        lab.dev("start", name, "--no-wait")

    def has_key() -> bool:
        return any(lab.data("key-3").glob(f"keys/*{later}*"))

    is_out = within(45, lambda: has_key() or lab.member("key-3")["state"] == "evicted")
    expect(not within(5, has_key), "it has a key that was made after its eviction")
    expect(is_out and REJOINED not in problems(lab), "it has been a member again")


@pytest.mark.time_limit(300)
@pytest.mark.parametrize("answer", [("node", "evict", "key-3", "--yes"), REPORT_THEFT])
def test_a_rejoined_voter_is_named_until_an_operator_answers(
    lab: Lab, answer: tuple[str, ...]
) -> None:
    restore_beside_a_later_key(lab, is_stolen=False, restored=("key-1", "key-3"))
    lab.dev("start", "key-3", "--no-wait")
    require(within(60, lambda: lab.member("key-3")["up"]), "the evicted voter did not join")
    for name in STORAGE:
        lab.dev("start", name, "--no-wait")
    require(within(45, lambda: "evicted-voter" in problems(lab)), "control has not heard of it")
    lab.dev("start", "key-2")
    require(within(60, lambda: lab.member("key-3")["state"] == "evicted"), "it was not evicted")
    require(within(45, lambda: lab.order("key", "rotate", "acme")), "orders are still refused")

    expect(REJOINED in problems(lab), "the status does not say that it may have later keys")
    expect(within(30, lambda: REJOINED in str(lab.audit())), "the audit does not say it")
    lab.order(*answer)
    expect(REJOINED not in problems(lab), "the answer does not count")


@pytest.mark.time_limit(300)
def test_a_voter_waits_for_an_operator_if_a_given_up_disk_may_know_of_its_eviction(
    lab: Lab,
) -> None:
    lab.found()
    lab.bucket("acme")
    lab.settle()
    backup = back_up(lab, "backup")
    for name in (*VOTERS, "storage-3"):
        lab.kill(name)
    lab.dev("down")
    for name in VOTERS:
        shutil.rmtree(lab.data(name))
    for name in VOTERS[:2]:
        node = ("--node", lab.config(name), "--backup-key", backup.with_suffix(".key"))
        lab.order("backup", "restore", backup, "--control", *node)
    for name in (*VOTERS[:2], *STORAGE[:2]):
        lab.dev("start", name, "--no-wait")

    def is_founded() -> bool:
        lab.attempt("node", "skip-recovery", "key-1", "--yes")
        return all(lab.member(name)["up"] for name in VOTERS[:2])

    require(within(90, is_founded), "control was not restored")
    insist(lab, "node", "resume", "storage-3")
    require(within(60, lambda: lab.order("key", "rotate", "acme")), "orders are still refused")

    lab.dev("start", "key-3", "--no-wait")

    def has_keys() -> bool:
        return any(lab.data("key-3").glob("keys/*.key"))

    require(within(60, lambda: has_keys() or "resumed it" in lab.log("key-3")), "it did not ask")
    expect(not within(5, has_keys), "it has the keys, and may have been evicted")
    waiting = problems(lab).count("key-node-unconfirmed")
    expect(waiting == 1, f"the status says that {waiting} voters wait for an operator")
    lab.order("node", "resume", "key-3")
    expect(within(60, lambda: lab.member("key-3")["up"] and has_keys()), "it does not join")

    for name in VOTERS[:2]:
        lab.dev("stop", name)
        lab.dev("start", name, "--no-wait")
    expect(within(60, lambda: lab.order("key", "rotate", "acme")), "restored voters are shut out")
