"""No wrong clock makes a lifecycle rule act early."""

from __future__ import annotations

import re
import time

from .faults import WallClock
from .lab import STORAGE, Lab
from .scenes import as_importer, metrics, with_new_key
from .test_tenant_limits import set_rules
from .verdicts import expect, require, within

HOUR = 3600
DAY = 24 * HOUR


def rule(key: str, when: str) -> str:
    return f"<Filter><Prefix>{key}</Prefix></Filter><Expiration>{when}</Expiration>"


def on_midnight_before(moment: float) -> str:
    return time.strftime("<Date>%FT00:00:00Z</Date>", time.gmtime(moment))


def test_no_rule_acts_early_when_clocks_are_again_as_fast_as_at_the_founding(lab: Lab) -> None:
    clock = WallClock(lab)
    clock.shift(30 * HOUR)
    lab.plan()
    for name in STORAGE:
        config = lab.config(name)
        config.write_text(config.read_text().replace("[s3]\n", '[s3]\nlifecycle_day = "1s"\n'))
    lab.up(clock.env)
    lab.dev("down")
    clock.shift(0)
    lab.up(clock.env)
    bucket = lab.bucket("acme")

    def is_corrected() -> bool:
        return with_new_key(bucket, "--expires", "1h").send("GET").status == 200

    require(within(60, is_corrected), "control has not seen the correction")
    origin = {"version-id": "null", "modified": str(int(time.time()) * 1000)}
    headers = {f"x-amz-keyfall-import-{name}": value for name, value in origin.items()}
    as_importer(bucket).must("PUT", "imported", b"1", headers)
    for key in ("dated", "past", "witness"):
        bucket.must("PUT", key, b"1")
    set_rules(
        bucket,
        rule("dated", on_midnight_before(time.time() + 26 * HOUR)),
        rule("imported", f"<Days>{2 * HOUR}</Days>"),
        rule("past", on_midnight_before(time.time() - DAY)),
        rule("witness", "<Days>15</Days>"),
    )

    def expired() -> int:
        text = "".join(metrics(lab, name) for name in STORAGE)
        return sum(map(int, re.findall(r"lifecycle_expired_total\S* (\d+)", text)))

    clock.shift(30 * HOUR)
    # Only the witness is due later than at once, so a pass has run under the fast clocks by then.
    require(within(90, lambda: expired() >= 2), "the rules that are due did not act")
    clock.shift(0)

    require(within(60, lambda: bucket.send("GET").status == 200), "the bucket is not served")
    for key in ("dated", "imported"):
        status = bucket.send("HEAD", key).status
        expect(status == 200, f"{key} is gone before its date", sign=status == 404)
