"""Evidence that passes though it is not whole, or fails though it is true."""

from __future__ import annotations

import json
import os
import time

import pytest
from playwright.sync_api import Route

from .lab import VOTERS, Lab
from .scenes import acme, insist
from .stored import unpack_left_by
from .test_audit_evidence import audited
from .test_former_key_nodes import evict
from .test_status_page import await_text, page_of
from .verdicts import expect, open_bug, within

pytestmark = pytest.mark.time_limit(240)


@pytest.mark.parametrize("stop", ["clean", "power-cut"])
def test_an_audit_that_was_cut_is_not_intact_though_no_proof_names_its_ends(
    lab: Lab, stop: str
) -> None:
    acme(lab)
    lab.dev("stop", "key-3")
    insist(lab, "key", "list", "acme")
    chains = [chain for name in VOTERS[:2] for chain in lab.data(name).glob("audit/*.chain")]
    sizes = {chain: chain.stat().st_size for chain in chains}
    insist(lab, "tenant", "quota", "acme", "--objects", "424242")
    earlier = audited(lab, "set-quota", "detail")
    # Control would write the entry again unless it has noted that the audit has it. It notes that
    # before it writes the next.
    insist(lab, "tenant", "quota", "acme", "--objects", "7")
    audited(lab, "set-quota", "detail", len(earlier) + 1)
    time.sleep(4)  # The voters tell control of their chains' lengths each second.
    for name in VOTERS[:2]:
        if stop == "clean":
            lab.dev("stop", name)
            (lab.data(name) / "chain-ends").unlink()
        lab.cut_power(name)
    for chain, size in sizes.items():
        os.truncate(chain, size)

    lab.dev("up")

    def passes_without_it() -> bool:
        if lab.attempt("audit", "verify").returncode:
            return False
        said = lab.order("audit", "list", "--json")
        return not any(word in said for word in ("424242", "audit-gap", "audit-loss"))

    expect(not within(60, passes_without_it), "it is called intact, and the order is gone")
    for name in VOTERS[:2]:
        lab.order("node", "skip-recovery", name, "--yes")
    has_word = within(60, lambda: "audit-loss" in lab.order("audit", "list", "--json"))
    expect(has_word, "the audit does not tell of its loss")


@open_bug("archived-export-is-refused")
def test_an_export_that_was_archived_in_format_5_is_attested_once_its_signer_leaves(
    lab: Lab,
) -> None:
    """That release made the export in format 5, and then archived the audit."""
    unpack_left_by(lab, "0.3.0", "archive")
    lab.up()
    folder, ca = lab.directory / "evidence", ("--ca", lab.directory / "ca.pem")
    signer = json.loads(lab.order("evidence", "verify", folder, *ca, "--json"))["signer"]
    name = next(row["name"] for row in lab.admin("node", "list") if row["id"] == signer)
    lab.dev("stop", name)

    evict(lab, name)

    done = lab.attempt("evidence", "verify", folder, *ca)
    expect(not done.returncode, done.stderr, sign="does not list this export" in done.stderr)


@pytest.mark.parametrize("gains_one", [False, True])
def test_the_page_saves_no_list_that_its_certificate_has_not_hashed(
    lab: Lab, gains_one: bool
) -> None:
    acme(lab, 3)
    lab.order("reprotect", "acme", "--yes")

    def lose_a_version(route: Route) -> None:
        """As a range does that was rebuilt without its last writes."""
        answer = route.fetch().json()
        *kept, last = answer["versions"]
        gained = [last | {"key": "another"}] if gains_one else []
        route.fulfill(json=answer | {"versions": kept + gained})

    with page_of(lab, "acme") as page:
        page.route("**/exposure?*", lose_a_version)
        page.locator("#certificates").get_by_role("button", name="Exposure").click()
        shown = await_text(page, "#data", "keyfall exposure acme --serial")
    expect("as exposed" not in shown, f"another list is certified: {shown}")
