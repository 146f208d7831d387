"""Floods of requests, and the records that they must not push out of the access log."""

from __future__ import annotations

from contextlib import closing
from dataclasses import replace

import pytest

import raw
from cluster import Tenant

from .lab import Lab, in_parallel
from .scenes import acme, lines
from .verdicts import expect, require, within


def flood(sender: Tenant, headers: raw.Headers) -> None:
    def send(_: int) -> None:
        with closing(raw.connect(sender)) as connection:
            for _ in range(200):
                connection.request("GET", "/data/0", headers=headers)
                connection.getresponse().read()

    in_parallel(send, range(4))


def expect_a_record_to_outlast(lab: Lab, sender: Tenant, *, signs: bool) -> None:
    lab.restart_with("storage-1", {})  # That closes the file with the record.
    lab.order("settings", "set", "access_log_bytes=64KiB")

    def is_logged() -> bool:
        return any(it.get("operation") == "PutObject" for it in lines(lab, "access-log", "acme"))

    def is_displaced() -> bool:
        flood(sender, raw.sign(sender, "GET", "/data/0") if signs else {})
        return not is_logged()

    require(within(30, is_logged), "the write has no record")

    expect(not within(60, is_displaced), "the requests have displaced the tenant's record")


@pytest.mark.time_limit(300)
@pytest.mark.parametrize("signs", [False, True])
def test_strangers_requests_do_not_push_a_tenants_records_out_of_the_log(
    lab: Lab, *, signs: bool
) -> None:
    forger = replace(acme(lab, 1).tenant, secret_key="wrong")

    expect_a_record_to_outlast(lab, forger, signs=signs)

    for reader, is_told in (("--strangers", True), ("acme", signs)):
        gaps = [it["gap"] for it in lines(lab, "access-log", reader) if "gap" in it]
        assert any(gap["only_refusals"] for gap in gaps) == is_told


@pytest.mark.time_limit(300)
def test_one_tenants_requests_do_not_push_anothers_records_out_of_the_log(lab: Lab) -> None:
    acme(lab, 1)
    noisy = lab.bucket("noisy").tenant
    lab.order("settings", "set", "access_log_bytes=64KiB")
    for _ in range(5):
        flood(noisy, raw.sign(noisy, "GET", "/data/0"))
    lab.restart_with("storage-1", {})  # That closes the file with all those records.
    lab.settle()

    def has(tenant: str, operation: str) -> bool:
        return any(it.get("operation") == operation for it in lines(lab, "access-log", tenant))

    require(within(60, lambda: not has("noisy", "GetObject")), "the log exceeds its limit")

    expect(has("acme", "PutObject"), "the requests have displaced the tenant's record")
    gaps = [it["gap"] for it in lines(lab, "access-log", "noisy") if "gap" in it]
    expect(any(not gap["only_refusals"] for gap in gaps), "no gap stands for the flood's records")
