"""What the commands do about a theft, in whatever order and from whichever release."""

from __future__ import annotations

import json
import shutil
import tomllib
from typing import Any

import pytest

from .lab import VOTERS, Lab
from .scenes import insist
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(300)


def found_with_tls(lab: Lab) -> None:
    zoned = [f"127.0.0.1@{zone}" for zone in "abcd"]
    plan = ("--data-dir", "data", "--key", *["127.0.0.1"] * 3, "--storage", *zoned)
    lab.order("init", "--dir", lab.directory, *plan)
    lab.up()


def report_storage_node(lab: Lab) -> None:
    lab.kill("storage-4")
    insist(lab, "incident", "open", "--storage-node", "storage-4", "--yes")


def forget_all_but_the_stolen_nodes(lab: Lab) -> None:
    """Leaves the folder's list as 0.4.0 writes it."""
    listed = lab.directory / "stolen.toml"
    listed.write_text(listed.read_text().splitlines()[0])


def test_a_client_of_the_last_release_can_read_a_storage_nodes_incident(lab: Lab) -> None:
    lab.found(zones="abcd")
    report_storage_node(lab)

    # That release's command sends no User-Agent, and takes only these names.
    opened = lab.api("/incidents", {"stolen": "storage-node", "name": "storage-4"})
    for incident in (json.loads(opened.body), *json.loads(lab.api("/incidents").body)):
        names = [step["name"] for step in incident["steps"]]
        expect(names == ["shut-out", "s3-ca", "ca", "access-keys", "sealing-keys"], f"{names}")
        expect("data-keys" in incident["steps"][0]["advice"], "the step is not mentioned")
    expect(lab.admin("incident", "show")["steps"][1]["name"] == "data-keys", "the step is hidden")


def test_no_command_has_a_new_ca_vouch_for_a_stolen_s3_certificate(lab: Lab) -> None:
    found_with_tls(lab)
    report_storage_node(lab)
    lab.order("pki", "new-ca", "--dir", lab.directory)
    lab.dev("down")
    forget_all_but_the_stolen_nodes(lab)

    add = ("node", "add", "storage-5=127.0.0.1", "--role", "storage", "--data-dir", "data")
    for order in (add, ("pki", "renew", "--skip-down")):
        done = lab.attempt(*order, "--dir", lab.directory)
        is_refused = done.returncode == 3 and "stolen S3 certificate" in done.stderr
        expect(is_refused, f"{order} exited {done.returncode}: {done.stderr}")


def test_a_renewal_takes_a_new_ca_for_s3_from_before_the_report(lab: Lab) -> None:
    found_with_tls(lab)
    lab.order("pki", "new-s3-ca", "--dir", lab.directory)
    report_storage_node(lab)
    lab.order("pki", "new-ca", "--dir", lab.directory)
    lab.dev("reload")
    forget_all_but_the_stolen_nodes(lab)

    renew = ("pki", "renew", "--skip-down", "--dir", str(lab.directory))
    expect(within(30, lambda: lab.attempt(*renew).returncode == 0), "the renewal is refused")


def test_an_incident_names_a_token_that_only_the_key_nodes_files_have(lab: Lab) -> None:
    lab.found()
    lab.dev("down")
    lab.attempt("admin-token", "add", "erin", "--dir", lab.directory)
    for name in VOTERS:
        token = lab.order("node", "token", name, "--dir", lab.directory).strip()
        lab.order("join", token, "--dir", lab.home(name))
    lab.up()
    lab.kill("key-3")

    insist(lab, "incident", "open", "--key-node", "key-3", "--yes")

    (step,) = [it for it in lab.admin("incident", "show")["steps"] if it["name"] == "admin-tokens"]
    expect("erin" in step["advice"], step["advice"])


def test_a_revocation_says_that_it_has_not_searched_the_archived_audit(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    rule = {"ID": "all", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
    rules: Any = {"Rules": [rule]}
    s3 = bucket.tenant.client()
    s3.put_bucket_lifecycle_configuration(Bucket="data", LifecycleConfiguration=rules)
    insist(lab, "audit", "archive", lab.scratch / "old", "--node", lab.config("key-1"), "--yes")

    done = lab.attempt("access-key", "revoke", "acme", bucket.tenant.access_key, "--yes")

    require(done.returncode == 0, done.stderr)
    expect("lifecycle rules" in done.stderr.lower(), f"it says only {done.stderr!r}")


def test_access_keys_are_rotated_beside_a_stolen_node_that_cannot_be_evicted(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme")
    report = lab.attempt("incident", "open", "--storage-node", "storage-3", "--yes")
    require(report.returncode in (0, 3), report.stderr)

    done = lab.attempt("access-key", "rotate", "--all", "--overlap", "0s")

    expect(done.returncode == 0, done.stderr, sign="incident-open" in done.stderr)


@open_bug("stolen-token-outlasts-restore")
def test_a_token_that_only_some_key_nodes_were_given_ends_with_the_incidents_step(lab: Lab) -> None:
    """The stolen node and key-2 have the token, and key-1 takes the report."""
    lab.plan()
    # Orders write to this copy, as on an operator's machine, and so deliver nothing themselves.
    folder = shutil.copytree(lab.directory, lab.scratch / "operator")
    lab.up()
    lab.dev("down")
    lab.attempt("admin-token", "add", "erin", "--dir", folder)
    for name in ("key-2", "key-3"):
        token = lab.order("node", "token", name, "--dir", folder).strip()
        lab.order("join", token, "--dir", lab.home(name))
    lab.up()
    lab.kill("key-3")
    theft = {"stolen": "key-node", "name": "key-3"}
    require(within(60, lambda: lab.api("/incidents", theft).status == 200), "no incident opens")

    def step(name: str) -> Any:
        steps = lab.admin("incident", "show")["steps"]
        return next(it for it in steps if it["name"] == name)

    require(within(90, lambda: step("shut-out")["state"] == "done"), "the node is not shut out")
    advice = step("admin-tokens")["advice"]
    lab.order("admin-token", "add", "zoe", "--dir", folder)
    shutil.copy(folder / "admin-zoe.toml", lab.directory / "admin.toml")
    for name in ("erin", "admin") if "erin" in advice else ("admin",):
        lab.order("admin-token", "remove", name, "--dir", folder)
    require(within(60, lambda: step("admin-tokens")["state"] == "done"), "the step does not end")

    stolen = tomllib.loads((folder / "admin-erin.toml").read_text())["token"]
    as_erin = {"Authorization": f"Bearer {stolen}"}

    def status() -> int:
        return lab.api("/tenants", headers=as_erin, through=lab.connect("key-2")).status

    require(within(30, lambda: status() < 500), "key-2 does not answer")
    expect(status() != 200, f"the token still works, and the step said: {advice}")
