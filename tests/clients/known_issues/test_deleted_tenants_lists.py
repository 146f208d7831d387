"""A deleted tenant's object names."""

from __future__ import annotations

from .lab import Lab
from .verdicts import expect, open_bug


@open_bug("deleted-tenants-list-stays")
def test_the_list_of_a_leak_goes_with_a_tenant_that_is_deleted_during_its_job(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(3, prefix="patient-")
    lab.order("key", "revoke", "acme", "--yes")

    lab.order("tenant", "delete", "acme", "--yes")

    expect("patient-" not in lab.attempt("exposure", "acme").stdout, "the names are still listed")
