"""Upgrades from format 1."""

from __future__ import annotations

import pytest

from .lab import Lab
from .stored import unpack_and_renew
from .verdicts import expect, open_bug

pytestmark = pytest.mark.time_limit(180)


@open_bug("format-1-forgets-sweep-totals")
def test_a_job_that_was_open_in_format_1_is_certified_with_whole_counts(lab: Lab) -> None:
    unpack_and_renew(lab, 1)
    lab.up()

    lab.order("sweep", "resume", "paused")
    lab.order("key", "destroy", "paused", "--wait", "--yes")

    shown = lab.order("certificate", "show", "paused")
    expect("in format 1" not in shown, "the certificate cannot vouch for its counts")
