"""A true folder of evidence stays valid, whatever becomes of its signer, its entry and its CA."""

from __future__ import annotations

import json
from pathlib import Path

from .lab import Lab
from .scenes import acme, insist
from .test_former_key_nodes import evict
from .verdicts import expect


def export(lab: Lab) -> tuple[Path, str]:
    """Returns the folder, and the key node that signed its receipt."""
    acme(lab, 3)
    lab.dev("add", "--role", "key")
    lab.settle()
    folder = lab.scratch / "evidence"
    lab.order("reprotect", "acme", "--yes")
    lab.order("evidence", "export", "acme", "--out", folder)
    report = lab.order("evidence", "verify", folder, "--ca", lab.directory / "ca.pem", "--json")
    signer = json.loads(report)["signer"]
    return folder, next(row["name"] for row in lab.admin("node", "list") if row["id"] == signer)


def replace_ca(lab: Lab) -> None:
    for step in "new-ca", "renew", "drop-old-ca":
        insist(lab, "pki", step, "--dir", lab.directory)
        lab.dev("reload")


def test_an_export_that_was_archived_is_attested_once_its_signer_leaves(lab: Lab) -> None:
    folder, signer = export(lab)
    for place in "first", "second":
        lab.order("audit", "archive", lab.scratch / place, "--node", lab.config("key-1"), "--yes")
    lab.dev("stop", signer)

    evict(lab, signer)

    done = lab.attempt("evidence", "verify", folder, "--ca", lab.directory / "ca.pem")
    expect(not done.returncode and "NOT ATTESTED" not in done.stdout, f"it says: {done}")


def test_the_attestation_of_a_retired_ca_stays_current(lab: Lab) -> None:
    folder, signer = export(lab)
    for _ in range(2):
        replace_ca(lab)
    lab.dev("stop", signer)

    evict(lab, signer)

    ca, _later = sorted(lab.directory.glob("ca-until-*.pem"))
    done = lab.attempt("evidence", "verify", folder, "--ca", ca, "--json")
    expect(not done.returncode and json.loads(done.stdout)["attestation_of"], f"it says: {done}")
    attestation = json.loads(ca.with_suffix(".attestation.json").read_text())["attestation"]
    expect(attestation["former_voters"], "it does not name the voter that left")
    for saved in "receipt.json", "acme/certificate-1.json":
        done = lab.attempt("pki", "attest", "--dir", lab.directory, "--also", folder / saved)
        expect(not done.returncode, done.stderr)
