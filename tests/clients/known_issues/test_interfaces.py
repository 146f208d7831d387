"""The commands, the API and the metrics keep to their description."""

from __future__ import annotations

import shutil
from contextlib import closing

from .lab import Lab
from .verdicts import expect, within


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


def test_a_body_that_is_described_as_optional_may_be_left_out(lab: Lab) -> None:
    lab.found()
    with closing(lab.connect("key-1")) as connection:
        connection.request("GET", "/openapi.yaml")
        route = connection.getresponse().read().decode().split("/v1/backups:")[1].split("  /v1/")[0]
        connection.request("POST", "/v1/backups", headers={"Authorization": f"Bearer {lab.token}"})
        status = connection.getresponse().status

    expect(status != 415 or "required: true" in route, "with no body it gets 415")


def test_a_key_node_exports_its_free_space(lab: Lab) -> None:
    lab.found()
    with closing(lab.connect("key-1")) as connection:
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()

    needed = ("keyfall_free_bytes", "keyfall_stored_bytes", "keyfall_volume_bytes")
    expect(all(name in metrics for name in needed), "`KeyfallDiskFilling` cannot fire for it")


def test_a_node_refuses_the_custodian_identity_of_another(lab: Lab) -> None:
    lab.found()
    custodian = "identity/custodian.pem"
    shutil.copy(lab.home("storage-1") / custodian, lab.home("storage-3") / custodian)

    lab.restart_with("storage-3", {})

    serves = within(10, lambda: lab.process("storage-3")["pid"] and lab.is_ready("storage-3"))
    expect(not serves, "it serves, and its unwraps are audited under the other node")
