"""Answers that wait for their tenant's rate of bytes."""

from __future__ import annotations

from contextlib import closing
from http.client import IncompleteRead

import pytest

import raw
from cluster import MIB

from .lab import Bucket, Lab
from .scenes import acme
from .verdicts import expect

BYTES_PER_S = 20_000


def under_a_rate(lab: Lab) -> Bucket:
    bucket = acme(lab)
    bucket.must("PUT", "key", bytes(MIB // 2))
    lab.order("tenant", "quota", "acme", "--bytes-per-s", str(BYTES_PER_S))
    # A node that starts now has the rate from its first view.
    lab.dev("stop", "storage-1")
    lab.up()
    return bucket


def test_a_paced_document_states_its_length(lab: Lab) -> None:
    """Over HTTP/1.0 nothing else tells a listing that a crash has cut from an empty one."""
    bucket = under_a_rate(lab)

    for query in ("?list-type=2", "?versions", "?uploads", "?versioning", "key?tagging"):
        answer = bucket.must("GET", query)

        length = answer.headers.get("content-length")
        expect(length == str(len(answer.body)), f"{query} has the length {length}")


def test_a_revoked_keys_download_stops_within_its_chunk(lab: Lab) -> None:
    """The object is one chunk, which lasts about half a minute."""
    bucket = under_a_rate(lab)
    with closing(raw.connect(bucket.tenant)) as connection:
        connection.request("GET", "/data/key", headers=raw.sign(bucket.tenant, "GET", "/data/key"))
        download = connection.getresponse()
        assert download.read(1)

        lab.order("access-key", "revoke", "acme", bucket.tenant.access_key, "--yes")

        with pytest.raises((IncompleteRead, ConnectionResetError)):
            download.read()
