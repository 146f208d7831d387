"""What the audit leaves out, or gets wrong."""

from __future__ import annotations

import os
import shutil
import time
from itertools import pairwise

from .faults import mount_disk, take_space
from .lab import VOTERS, Lab, in_parallel
from .scenes import acme, insist, lines
from .verdicts import expect, require, within


def audited(lab: Lab, action: str, field: str, count: int = 1) -> list[str]:
    """Waits for that many entries of the action, and returns one field of each."""

    def values() -> list[str]:
        return [entry[field] for entry in lab.audit() if entry["action"] == action]

    require(within(30, lambda: len(values()) >= count), f"the audit lacks {action}")
    return values()


def test_an_audit_on_full_disks_lists_a_revocation_or_says_that_it_cannot(lab: Lab) -> None:
    lab.plan()
    for name in VOTERS:
        mount_disk(lab, name, 128)
    lab.up()
    lab.bucket("acme")
    for turn in range(5):  # A voter first gives up its ballast, at its next entry.
        for name in VOTERS:
            take_space(lab, name, leave=1536 << 10)  # Enough for control, but not for the audit.
            (lab.data(name) / "foreign").rename(lab.data(name) / f"foreign-{turn}")
        lab.order("tenant", "quota", "acme", "--none")
        time.sleep(1)
    lab.order("key", "revoke", "acme", "--yes")
    time.sleep(3)

    listing = lab.attempt("audit", "list", "acme", "--json")

    expect(listing.stderr or '"revoke"' in listing.stdout, "it silently lacks the revocation")
    attested = lab.attempt("pki", "attest", "--dir", lab.directory)
    is_failure = attested.returncode == 1 and "lacks some exports" in attested.stderr
    expect(is_failure or not listing.returncode, "an attestation without the exports exits 0")


def test_an_order_is_audited_under_the_token_in_its_config(lab: Lab) -> None:
    lab.found()
    copy = lab.scratch / "copy"
    shutil.copytree(lab.directory, copy, ignore=shutil.ignore_patterns("data"))
    lab.order("admin-token", "add", "dana", "--dir", copy)
    lab.order("admin-token", "add", "erik", "--dir", lab.directory)

    as_dana = ("--dir", lab.directory, "--config", copy / "admin-dana.toml")
    lab.order("admin-token", "remove", "erik", *as_dana)

    actors = audited(lab, "remove-admin-token", "actor")
    expect(set(actors) == {"dana"}, f"the audit names {actors}")


def test_an_audit_that_was_cut_on_stopped_voters_is_not_intact(lab: Lab) -> None:
    acme(lab)
    lab.dev("stop", "key-3")
    insist(lab, "key", "list", "acme")
    chains = [chain for name in VOTERS[:2] for chain in lab.data(name).glob("audit/*.chain")]
    sizes = {chain: chain.stat().st_size for chain in chains}
    lab.order("key", "rotate", "acme")
    audited(lab, "rotate", "actor")
    lab.dev("down")
    for chain, size in sizes.items():
        os.truncate(chain, size)

    lab.dev("up")

    is_intact = within(15, lambda: lab.attempt("audit", "verify").returncode == 0)
    expect(not is_intact or "rotate" in lab.order("audit", "list"), "the rotation is gone")
    advice = "keyfall node skip-recovery key-1"
    expect(within(45, lambda: advice in lab.attempt("audit", "list").stderr), "no way out is named")
    insist(lab, "node", "skip-recovery", "key-1", "--yes")
    expect("of chain" in audited(lab, "audit-loss", "detail")[0], "the loss is not recorded")
    expect(within(40, lambda: lab.attempt("audit", "verify").returncode == 0), "the wait goes on")


def test_the_audit_has_all_the_scopes_of_an_access_key(lab: Lab) -> None:
    scopes = [f"data/{n}/".ljust(300, "x") for n in range(15)] + ["payroll"]

    acme(lab).tenant.with_new_key(*(f"--scope={scope}" for scope in scopes))

    require(within(30, lambda: scopes[0] in lab.order("audit", "list")), "it has no entry")
    expect("payroll" in lab.order("audit", "list"), "the entry lacks the last scope")


def test_the_audit_tells_apart_buckets_that_were_made_together(lab: Lab) -> None:
    s3 = acme(lab).tenant.client()
    in_parallel(lambda n: s3.create_bucket(Bucket=f"bucket-{n}"), range(200))
    made = sorted((it["CreationDate"], it["Name"]) for it in s3.list_buckets()["Buckets"])

    for _, name in min(pairwise(made), key=lambda pair: pair[1][0] - pair[0][0]):
        s3.put_bucket_lifecycle_configuration(
            Bucket=name,
            LifecycleConfiguration={
                "Rules": [{"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}]
            },
        )

    details = audited(lab, "set-lifecycle", "detail", 2)
    expect(len(set(details)) == 2, f"it says of both: {details[0]}")

    def logged() -> set[str]:
        records = lines(lab, "access-log", "acme")
        ids = {detail.split(";")[0].split()[-1] for detail in details}
        return {record["bucket"] for record in records if record.get("request_id") in ids}

    expect(within(30, lambda: len(logged()) == 2), "the access log does not have their requests")
