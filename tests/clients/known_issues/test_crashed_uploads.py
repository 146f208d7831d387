"""The chunks of an upload that a crash cut short."""

from __future__ import annotations

from contextlib import closing

import pytest

import raw
from cluster import MIB

from .lab import STORAGE, Lab, in_parallel
from .verdicts import expect, open_bug, require, within


@open_bug("crashed-upload-waits-for-scrub")
@pytest.mark.time_limit(300)
def test_a_crashed_uploads_chunks_go_though_every_member_restarted(lab: Lab) -> None:
    """If the gateway alone crashes, they go within about 30 s."""
    lab.found("delete_grace=1s")
    bucket = lab.bucket("acme")
    bucket.store(1)

    def written(name: str) -> int:
        return sum(it["bytes"] for it in lab.admin("inspect", str(lab.data(name))))

    with closing(raw.connect(bucket.tenant)) as upload:
        headers = raw.sign(bucket.tenant, "PUT", "/data/large", {"Content-Length": str(100 * MIB)})
        upload.request("PUT", "/data/large", bytes(5 * MIB), headers)
        require(within(20, lambda: min(map(written, STORAGE)) > 2 * MIB), "no chunk is stored")
        in_parallel(lab.kill, STORAGE)
    lab.up()

    are_gone = within(40, lambda: max(map(written, STORAGE)) < MIB, every=2)
    expect(are_gone, "the chunks are still stored")
