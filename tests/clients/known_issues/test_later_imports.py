"""What a later import does to clients' changes."""

from __future__ import annotations

from .lab import Lab
from .scenes import acme, as_importer
from .verdicts import expect, open_bug


@open_bug("import-copies-key-deleted-before-its-first-copy")
def test_a_key_that_a_client_deleted_before_its_first_copy_stays_deleted(lab: Lab) -> None:
    bucket = acme(lab)
    bucket.must("PUT", "key", b"own")
    bucket.must("DELETE", "key")
    origin = {"version-id": "null", "modified": "1700000000000"}
    headers = {f"x-amz-keyfall-import-{name}": value for name, value in origin.items()}

    as_importer(bucket).send("PUT", "key", b"old", headers)

    expect(bucket.send("GET", "key").status == 404, "the source's older write is served")
