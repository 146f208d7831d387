"""Many versions or tenants, at the least size that shows each bug."""

from __future__ import annotations

import re
from contextlib import closing
from pathlib import Path

from .lab import Lab
from .verdicts import expect, require


def test_a_voters_memory_grows_in_step_with_key_versions(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", *(f"tenant-{n}" for n in range(30)))
    status = Path(f"/proc/{lab.process('key-1')['pid']}/status")

    def resident_mib() -> int:
        return int(re.findall(r"RssAnon:\s*(\d+)", status.read_text())[0]) // 1024

    before = resident_mib()
    with closing(lab.connect("key-1")) as connection:
        for _ in range(300):
            answer = lab.api("/rotate", {"tenants": "all"}, through=connection)
            require(answer.status == 200, "a rotation was refused")

    # The manual's 180,000 versions in 1 GiB make 51 MiB for these.
    grown = resident_mib() - before
    expect(grown < 2 * 51, f"9,000 key versions took {grown} MiB")
