"""Upgrades from format 5."""

from __future__ import annotations

import pytest

from .lab import Lab
from .stored import run_in_format
from .verdicts import expect, require, within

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
