"""A small step of the clocks, long after their correction."""

from __future__ import annotations

import time

import pytest

from .faults import WallClock
from .lab import Lab
from .test_keys_and_dates import OUTAGE_S, retain, soon
from .verdicts import expect, require, within

STEP_S = 3


@pytest.mark.time_limit(300)
def test_a_small_step_after_a_correction_of_the_clocks_costs_no_denial(lab: Lab) -> None:
    clock = WallClock(lab)
    lab.plan()
    clock.shift(-10 * OUTAGE_S)
    lab.up(clock.env)
    clock.shift(-STEP_S)
    time.sleep(10)  # Every node must have seen that step before the date is set.
    delete = retain(lab.bucket("acme", locked=True), soon())
    time.sleep(5 + STEP_S)
    require(within(20, lambda: delete().status == 503), "the retention is not late")

    clock.shift(0)

    is_denied = within(10, lambda: delete().status == 403)
    expect(not is_denied, "the delete is denied, though its date had passed before the step")
