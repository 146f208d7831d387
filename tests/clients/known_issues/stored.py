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
    renew_and_migrate(lab)


def unpack_left_by(lab: Lab, release: str, fixture: str) -> None:
    """Each fixture is a small cluster in which that release did only what its tests describe."""
    archive = Path(__file__).with_name("fixtures") / f"{fixture}-of-{release}.tar.xz"
    lab.directory.mkdir()
    run("tar", "xf", archive, "-C", lab.directory)
    renew_and_migrate(lab)


def renew_and_migrate(lab: Lab) -> None:
    lab.order("pki", "renew", "--dir", lab.directory)
    lab.order("migrate", "--dir", lab.directory)


def start_without_fourth_voter(lab: Lab) -> None:
    for name in (*VOTERS, *STORAGE):
        lab.dev("start", name, "--no-wait")

    def goes_on_without_it() -> bool:
        for name in VOTERS:
            lab.attempt("node", "skip-recovery", name, "--yes")
        return all(map(lab.is_ready, VOTERS)) and "audit-waits" not in problems(lab)

    require(within(60, goes_on_without_it), "control has no leader")
    require(within(60, lambda: all(map(lab.is_ready, STORAGE))), "the storage nodes did not start")
