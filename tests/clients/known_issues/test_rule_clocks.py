"""Lifecycle rules under wrong clocks."""

from __future__ import annotations

import re
import time
from functools import partial

import pytest

from .faults import WallClock
from .lab import STORAGE, VOTERS, Bucket, Lab
from .scenes import as_importer, as_undeleted, metrics, with_new_key
from .test_tenant_limits import document_of, set_rules
from .verdicts import expect, require, within

HOUR = 3600
DAY = 24 * HOUR


def rule(key: str, when: str) -> str:
    return f"<Filter><Prefix>{key}</Prefix></Filter><Expiration>{when}</Expiration>"


def on_midnight_before(moment: float) -> str:
    return time.strftime("<Date>%FT00:00:00Z</Date>", time.gmtime(moment))


def plan_short_days(lab: Lab) -> None:
    lab.plan()
    for name in STORAGE:
        config = lab.config(name)
        config.write_text(config.read_text().replace("[s3]\n", '[s3]\nlifecycle_day = "1s"\n'))


def import_an_object(bucket: Bucket) -> None:
    origin = {"version-id": "null", "modified": str(int(time.time()) * 1000)}
    as_importer(bucket).must("PUT", "imported", b"1", as_undeleted(origin))


def expired(lab: Lab) -> int:
    text = "".join(metrics(lab, name) for name in STORAGE)
    return sum(map(int, re.findall(r"lifecycle_expired_total\S* (\d+)", text)))


def test_no_rule_acts_early_when_clocks_are_again_as_fast_as_at_the_founding(lab: Lab) -> None:
    clock = WallClock(lab)
    clock.shift(30 * HOUR)
    plan_short_days(lab)
    lab.up(clock.env)
    lab.dev("down")
    clock.shift(0)
    lab.up(clock.env)
    bucket = lab.bucket("acme")

    def is_corrected() -> bool:
        return with_new_key(bucket, "--expires", "1h").send("GET").status == 200

    require(within(60, is_corrected), "control has not seen the correction")
    import_an_object(bucket)
    for key in ("dated", "past", "witness"):
        bucket.must("PUT", key, b"1")
    set_rules(
        bucket,
        rule("dated", on_midnight_before(time.time() + 26 * HOUR)),
        rule("imported", f"<Days>{2 * HOUR}</Days>"),
        rule("past", on_midnight_before(time.time() - DAY)),
        rule("witness", "<Days>15</Days>"),
    )

    clock.shift(30 * HOUR)
    # Only the witness is due later than at once, so a pass has run under the fast clocks by then.
    require(within(90, lambda: expired(lab) >= 2), "the rules that are due did not act")
    clock.shift(0)

    require(within(60, lambda: bucket.send("GET").status == 200), "the bucket is not served")
    for key in ("dated", "imported"):
        status = bucket.send("HEAD", key).status
        expect(status == 200, f"{key} is gone before its date", sign=status == 404)


@pytest.mark.time_limit(300)
def test_no_rule_acts_early_though_most_storage_nodes_missed_a_correction(lab: Lab) -> None:
    """The clocks are fast by less than a signature may be off."""
    clock = WallClock(lab)
    clock.shift(800)
    plan_short_days(lab)
    lab.up(clock.env)
    bucket = lab.bucket("acme")
    lab.dev("down")
    for name in (*VOTERS, STORAGE[0]):
        lab.dev("start", name, "--no-wait")

    def is_corrected() -> bool:
        # Only a key that has not expired gets this far, and the answer needs no range.
        return with_new_key(bucket, "--expires", "1m").send("GET", "any?torrent").status == 501

    require(within(90, is_corrected), "control has not seen the correction")
    lab.dev("down")
    lab.up(clock.env)
    import_an_object(bucket)
    bucket.must("PUT", "witness", b"1")

    set_rules(bucket, rule("imported", "<Days>500</Days>"), rule("witness", "<Days>15</Days>"))

    require(within(90, lambda: bucket.send("HEAD", "witness").status == 404), "no rule has acted")
    status = bucket.send("HEAD", "imported").status
    expect(status == 200, "it is gone before its date", sign=status == 404)


def test_a_date_rule_acts_on_time_after_a_spell_of_slow_clocks(lab: Lab) -> None:
    clock = WallClock(lab)
    plan_short_days(lab)
    lab.up()
    bucket = lab.bucket("acme")
    lab.dev("down")
    clock.shift(-5 * DAY)
    lab.up(clock.env)
    # Control compares the clocks after one renewal, and before it grants the next.
    lab.restart_with("storage-3", clock.env)
    lab.settle()
    lab.dev("down")
    lab.up()

    for key in ("dated", "witness"):
        within(60, partial(bucket.must, "PUT", key, b"1"))
    rules = document_of(
        rule("dated", on_midnight_before(time.time() - DAY)),
        rule("witness", on_midnight_before(time.time() - 6 * DAY)),
    )
    within(60, partial(bucket.must, "PUT", "?lifecycle", rules))

    def is_gone(key: str) -> bool:
        return bucket.send("HEAD", key).status == 404

    require(within(90, lambda: is_gone("witness")), "no pass has run")

    def is_warned() -> bool:
        return "rules-late" in [it["kind"] for it in lab.admin("status")["warnings"]]

    expect(not is_gone("dated"), "the slow clocks may have been the right ones")
    expect(is_warned(), "nothing shows the delay")
    lab.order("node", "confirm-clocks", "--yes")
    expect(within(90, lambda: is_gone("dated")), "it is still there a day after its date")
    expect(not is_warned(), "the warning stays")
