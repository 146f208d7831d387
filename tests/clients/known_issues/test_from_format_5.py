"""Upgrades from format 5."""

from __future__ import annotations

import time

import pytest

from .faults import take_space
from .lab import VOTERS, Lab
from .scenes import insist, move_to_volume
from .stored import run_in_format, start_in_format, unpack_and_renew
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(180)


def test_a_webhook_order_of_format_5_shows_its_repeat_only_its_own_secret(lab: Lab) -> None:
    run_in_format(lab, 5)

    def set_webhook(key: str) -> tuple[int, bytes]:
        answer = lab.api("/webhook", {"url": "http://127.0.0.1:9/events"}, {"Idempotency-Key": key})
        return answer.status, answer.body

    first = set_webhook("first")
    require(first[0] == 200, f"the webhook was not set: {first}")
    expect(set_webhook("first") == first, "the repeat was not shown its secret")

    later = set_webhook("later")
    require(later[0] == 200 and later != first, "the secret was not replaced")
    expect(set_webhook("first")[0] == 400, "the repeat was shown the later secret")

    lab.up()
    require(within(30, lambda: lab.admin("status")["format"] > 5), "the format did not rise")
    expect(set_webhook("later") == later, "the repeat was not shown its secret after the upgrade")


@open_bug("full-audit-omits-orders", strict=False)
def test_a_full_audit_in_format_5_lists_an_order_or_says_that_it_cannot(lab: Lab) -> None:
    """On a slow machine a voter may still have its ballast, and so room for the order."""
    unpack_and_renew(lab, 5)
    for name in VOTERS:
        move_to_volume(lab, lab.data(name), 128)
    start_in_format(lab, 5)
    insist(lab, "tenant", "quota", "finished", "--objects", "313131")
    is_listed = within(20, lambda: "313131" in lab.order("audit", "list", "finished", "--json"))
    require(is_listed, "such an order is never listed")
    for turn in range(5):  # A voter first gives up its ballast, at its next entry.
        for name in VOTERS:
            take_space(lab, name, leave=1536 << 10)  # Enough for control, but not for the audit.
            (lab.data(name) / "foreign").rename(lab.data(name) / f"foreign-{turn}")
        insist(lab, "tenant", "quota", "finished", "--none")
        time.sleep(1)
    insist(lab, "tenant", "quota", "finished", "--objects", "424242")

    listing = lab.attempt("audit", "list", "finished", "--json")

    expect(listing.returncode or "424242" in listing.stdout, "it silently lacks the order")
