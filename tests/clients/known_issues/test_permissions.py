"""Nodes work without root's rights, as under the systemd unit."""

from __future__ import annotations

import os
from pathlib import Path

from cluster import run

from .lab import STORAGE, Lab
from .verdicts import expect, require, within

NOBODY = 65534


def begin_job_beside_lost_and_found(lab: Lab, recovered: str | None = None) -> Path:
    """Each `segments/` has what mkfs.ext4 leaves: a folder that the node may not open."""
    lab.plan()
    for name in STORAGE:
        folder = lab.data(name) / "segments" / "lost+found"
        folder.mkdir(0o700, parents=True)
        os.chown(folder, NOBODY, NOBODY)
    if recovered:
        (folder / recovered).touch()
    without_rights = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")
    run(*without_rights, os.environ["KEYFALL"], "dev", "up", "--dir", lab.directory)
    lab.settle()
    lab.bucket("acme").store(5)
    lab.begin_job("acme")
    return folder


def test_an_empty_lost_and_found_stops_no_job(lab: Lab) -> None:
    begin_job_beside_lost_and_found(lab)

    ended = within(30, lambda: lab.is_done("acme"))

    blockers = lab.blockers("acme")
    expect(ended, f"the job stands: {blockers}", sign="lost+found" in blockers)


def test_a_file_in_lost_and_found_is_kept_and_holds_the_job_up(lab: Lab) -> None:
    folder = begin_job_beside_lost_and_found(lab, "#12")

    has_ended_or_is_named = within(
        30, lambda: lab.is_done("acme") or "lost+found" in lab.blockers("acme")
    )

    require(has_ended_or_is_named, "the job is slow")
    expect(not lab.is_done("acme"), "the proof passed over a file that it could not read")
    expect((folder / "#12").exists(), "the recovered file is gone")
