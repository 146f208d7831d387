"""What the commands, the API and the status page say."""

from __future__ import annotations

import json

from .lab import Lab
from .verdicts import expect, open_bug, require, within

pytestmark = open_bug("page-and-manual-mislead")


def test_a_search_of_the_audit_finds_a_purpose(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(1)
    lab.order("reprotect", "acme", "--yes")
    require(within(10, lambda: any(e["purpose"] for e in lab.audit())), "no entry has a purpose")
    purpose = next(entry["purpose"] for entry in lab.audit() if entry["purpose"])

    answer = lab.api(f"/audit/newest?text={purpose}")

    require(answer.status == 200, "the search failed")
    expect(purpose.encode() in answer.body, f"`{purpose}` finds {json.loads(answer.body)}")


def test_two_names_give_two_cells_in_the_list_of_exposed_objects(lab: Lab) -> None:
    lab.found()
    s3 = lab.bucket("acme").tenant.client()
    for key in ("a\nb", r"a\nb"):
        s3.put_object(Bucket="data", Key=key, Body=bytes(9000))
    lab.order("reprotect", "acme", "--yes")

    cells = [row.split(",")[1] for row in lab.order("exposure", "acme").splitlines()[1:]]

    expect(len(set(cells)) == 2, f"the two keys are listed as {cells}")


def test_no_admin_takes_the_name_under_which_the_cluster_is_audited(lab: Lab) -> None:
    lab.found()

    done = lab.attempt("admin-token", "add", "cluster", "--dir", lab.directory)

    expect(done.returncode != 0, "a token is named `cluster`")


def test_a_url_is_refused_as_a_host_name(lab: Lab) -> None:
    hosts = ["127.0.0.1"] * 3
    nodes = ("--key", *hosts, "--storage", *(f"127.0.0.1@{zone}" for zone in "abc"))

    done = lab.attempt("init", "--dir", lab.directory, *nodes, "--s3-host", "https://s3.test:9000")

    expect(done.returncode != 0, "a URL is put in certificates as a DNS name")


def test_a_limit_outside_the_apis_description_is_refused(lab: Lab) -> None:
    lab.found()

    expect(lab.api("/audit?limit=0").status != 200, "`limit` is described as 1 to 5000")
