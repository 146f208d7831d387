"""A deleted tenant's object names."""

from __future__ import annotations

from .lab import Lab
from .verdicts import expect, within


def test_the_list_of_a_leak_goes_with_a_tenant_once_an_admin_drops_it(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(3, prefix="patient-")
    lab.order("key", "revoke", "acme", "--yes")

    deletion = lab.attempt("tenant", "delete", "acme", "--yes")
    expect("--drop-list" in deletion.stderr, "nobody is told that the list stays")
    expect("patient-" in lab.order("exposure", "acme"), "the leak's evidence is lost")

    lab.order("tenant", "delete", "acme", "--drop-list", "--yes")

    is_gone = within(20, lambda: "is gone" in lab.attempt("exposure", "acme").stderr)
    expect(is_gone, "the names are still listed")
    lab.order("evidence", "export", "acme", "--out", lab.scratch / "saved")
    expect(not any((lab.scratch / "saved").rglob("exposure*")), "the export has a list")
