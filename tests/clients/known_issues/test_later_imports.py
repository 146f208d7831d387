"""What a later import does to clients' changes."""

from __future__ import annotations

import raw

from .lab import Lab
from .scenes import acme, as_importer, as_undeleted
from .verdicts import expect


def test_a_key_that_a_client_deleted_before_its_first_copy_stays_deleted(lab: Lab) -> None:
    """The requests are those of release 0.3.0's command, which knows no closed buckets."""
    bucket = acme(lab)
    importer = as_importer(bucket)
    bucket.must("PUT", "key", b"own")
    bucket.must("DELETE", "key")
    origin = {"version-id": "null", "modified": "1700000000000"}
    headers = {f"x-amz-keyfall-import-{name}": value for name, value in origin.items()}

    answer = importer.send("PUT", "key", b"old", headers)

    assert (answer.status, answer.code) == (409, "ChangedByClient")
    expect(bucket.send("GET", "key").status == 404, "the source's older write is served")
    for begins in ({}, {"x-amz-keyfall-import-moving": "true"}):
        assert raw.send_signed(importer.tenant, "PUT", "/data", begins).code == "InvalidRequest"
    importer.must("PUT", "key", b"old", as_undeleted(origin))
    assert bucket.must("GET", "key").body == b"old"
