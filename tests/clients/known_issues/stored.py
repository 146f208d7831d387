"""A stored cluster of an old format."""

from __future__ import annotations

from pathlib import Path

from cluster import run

from .lab import Lab

FIXTURES = Path(__file__).parents[3] / "crates/app/keyfall/tests/fixtures"
FOURTH_VOTER = "key-4"


def unpack_format(lab: Lab, number: int) -> None:
    lab.directory.mkdir()
    run("tar", "xf", FIXTURES / f"format-{number}.tar.xz", "-C", lab.directory)
