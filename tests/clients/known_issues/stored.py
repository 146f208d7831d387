"""A stored cluster of an old format."""

from __future__ import annotations

from pathlib import Path

from cluster import run

from .lab import STORAGE, VOTERS, Lab
from .scenes import problems
from .verdicts import require, within

FIXTURES = Path(__file__).parents[3] / "crates/app/keyfall/tests/fixtures"
FOURTH_VOTER = "key-4"


def unpack_format(lab: Lab, number: int) -> None:
    lab.directory.mkdir()
    (archive,) = FIXTURES.glob(f"format-{number}.tar.*")
    run("tar", "xf", archive, "-C", lab.directory)


def unpack_and_renew(lab: Lab, number: int) -> None:
    unpack_format(lab, number)
    lab.order("pki", "renew", "--dir", lab.directory)


def run_in_format(lab: Lab, number: int) -> None:
    unpack_and_renew(lab, number)
    start_in_format(lab, number)


def start_in_format(lab: Lab, number: int) -> None:
    """The format stays while the fourth voter has not run this release."""
    for name in (*VOTERS, *STORAGE):
        lab.dev("start", name, "--no-wait")

    def goes_on_without_it() -> bool:
        for name in VOTERS:
            lab.attempt("node", "skip-recovery", name, "--yes")
        return all(map(lab.is_ready, VOTERS)) and "audit-waits" not in problems(lab)

    require(within(60, goes_on_without_it), "control has no leader")
    require(within(60, lambda: all(map(lab.is_ready, STORAGE))), "the storage nodes did not start")
    require(lab.admin("status")["format"] == number, "the format has risen")
