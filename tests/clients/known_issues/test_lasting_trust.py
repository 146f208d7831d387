"""What former nodes, spent tokens and strangers can still get or do."""

from __future__ import annotations

import json
import shutil
import ssl
import subprocess
import threading
import tomllib
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from cluster import run

from .faults import WallClock
from .lab import STORAGE, VOTERS, Lab
from .scenes import acme, insist
from .test_former_key_nodes import evict
from .test_keys_and_dates import sign_ahead
from .test_procedures import back_up, restore
from .verdicts import expect, open_bug, require, within


@pytest.mark.parametrize(
    "others",
    [
        "run",
        "down",
        pytest.param("unnamed", marks=open_bug("admin-token-goes-to-evicted-key-node")),
    ],
)
def test_a_config_outside_the_folder_sends_no_token_to_an_evicted_key_node(
    lab: Lab, others: str
) -> None:
    lab.found()
    for file in ("admin.toml", "ca.pem"):
        shutil.copy(lab.directory / file, lab.scratch)
    port, seen = urlsplit(lab.process("key-1")["admin_url"]).port, list[str]()
    lab.dev("stop", "key-1")
    evict(lab, "key-1")
    if others == "down":
        lab.dev("down")
    if others == "unnamed":
        config = f'endpoints = ["https://127.0.0.1:{port}"]\nca = "ca.pem"\ntoken = "{lab.token}"'
        (lab.scratch / "admin.toml").write_text(config)

    class FormerNode(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            seen.append(str(self.headers))
            self.send_error(503)

    identity = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    identity.load_cert_chain(lab.home("key-1") / "identity/node.pem")
    with HTTPServer(("127.0.0.1", port), FormerNode) as server:
        server.socket = identity.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        # The first command could learn of the eviction from the others.
        for _ in range(2):
            seen.clear()
            lab.attempt("node", "list", "--config", lab.scratch / "admin.toml")
        server.shutdown()

    expect(lab.token not in "".join(seen), "the evicted node's host got the token")


def test_a_node_whose_clock_is_behind_refuses_an_old_signature(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    bucket, clock = acme(lab, 1), WallClock(lab)
    clock.shift(-600)
    lab.restart_with("storage-1", clock.env)
    within(30, lambda: bucket.must("GET", "0"))
    sign_ahead(monkeypatch, -1200)
    require(bucket.through("storage-2").send("GET", "0").status == 403, "it is not too old")

    is_served = within(30, lambda: bucket.send("GET", "0").status == 200)

    expect(not is_served, "a request that was signed 20 minutes ago is served")


def test_a_node_whose_clock_has_just_gone_back_serves_no_old_signature(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    bucket, clock = acme(lab, 1), WallClock(lab)
    lab.restart_with("storage-1", clock.env)
    lab.settle()
    sign_ahead(monkeypatch, -1200)

    clock.shift(-600)

    is_served = within(10, lambda: bucket.send("GET", "0").status == 200)
    expect(not is_served, "a request that was signed 20 minutes ago is served")
    monkeypatch.undo()
    bucket.must("GET", "0")


@open_bug("slow-clock-accepts-old-signature")
def test_an_old_signature_is_refused_though_every_clock_is_behind(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    bucket, clock = acme(lab, 1), WallClock(lab)
    lab.dev("down")
    clock.shift(-600)
    lab.up(clock.env)
    require(within(30, lambda: bucket.must("GET", "0")), "it does not serve")
    sign_ahead(monkeypatch, -1200)

    is_served = within(30, lambda: bucket.send("GET", "0").status == 200)

    expect(not is_served, "a request that was signed 20 minutes ago is served")


@open_bug("evicted-nodes-keep-some-trust")
def test_an_evicted_node_learns_of_no_later_tenant(lab: Lab) -> None:
    lab.found(zones="abcd")
    lab.order("node", "evict", "storage-4", "--wait", "--yes")

    lab.order("tenant", "create", "made-after-the-eviction")

    def has_the_name() -> bool:
        views = lab.data("storage-4").glob("last-view*")
        return any(b"made-after-the-eviction" in file.read_bytes() for file in views)

    expect(not within(60, has_the_name), "the name is on its disk")


def add_admin(lab: Lab) -> Path:
    """Returns a config with the token of erin, which outlasts her removal."""
    lab.order("admin-token", "add", "erin", "--dir", lab.directory)
    return Path(shutil.copy(lab.directory / "admin-erin.toml", lab.directory / "kept.toml"))


def test_a_delivery_withdraws_a_token_that_was_removed_while_control_was_down(lab: Lab) -> None:
    lab.found()
    config = add_admin(lab)
    lab.dev("down")
    lab.attempt("admin-token", "remove", "erin", "--dir", lab.directory)

    for name in VOTERS:
        token = lab.order("node", "token", name, "--dir", lab.directory).strip()
        lab.order("join", token, "--dir", lab.home(name))
    lab.up()

    works = within(30, lambda: not lab.attempt("tenant", "list", "--config", config).returncode)
    expect(not works, "the removed token works")


def test_one_delivery_withdraws_a_token_on_every_key_node(lab: Lab) -> None:
    lab.found()
    add_admin(lab)
    lists = {it: it.read_bytes() for it in lab.directory.glob("nodes/key-[12]/admins.toml")}
    lab.dev("down")
    lab.attempt("admin-token", "remove", "erin", "--dir", lab.directory)
    for file, as_delivered in lists.items():
        file.write_bytes(as_delivered)

    lab.up()

    def is_withdrawn() -> bool:
        return "erin" not in json.loads(lab.api("/admin-tokens").body)

    expect(within(30, is_withdrawn), "a key node that got no delivery accepts the token")
    require(within(30, lambda: "remove-admin-token" in lab.order("audit", "list")), "no entry")
    lab.order("tenant", "list", "--config", add_admin(lab))


def test_one_delivery_withdraws_each_of_several_tokens(lab: Lab) -> None:
    """The delivery removes control's only admin, whose name comes first, and a viewer."""
    lab.found()
    lab.order("admin-token", "add", "zoe", "--role", "viewer", "--dir", lab.directory)
    token = tomllib.loads((lab.directory / "admin-zoe.toml").read_text())["token"]
    as_zoe = {"Authorization": f"Bearer {token}"}
    require(lab.api("/tenants", headers=as_zoe).status == 200, "the token never worked")
    lists = {it: it.read_bytes() for it in lab.directory.glob("nodes/key-[12]/admins.toml")}
    (first,) = set(json.loads(lab.api("/admin-tokens").body)) - {"zoe"}
    lab.dev("down")
    lab.attempt("admin-token", "add", "erin", "--dir", lab.directory)
    for name in (first, "zoe"):
        lab.attempt("admin-token", "remove", name, "--dir", lab.directory)
    delivered = (lab.home("key-3") / "admins.toml").read_text()
    require(delivered.count("removed:") == 2, f"the delivery is {delivered}")
    for file, as_delivered in lists.items():
        file.write_bytes(as_delivered)
    for name in VOTERS:
        lab.dev("start", name, "--no-wait")

    def is_refused() -> bool:
        return lab.api("/tenants", headers=as_zoe).status == 401

    expect(within(90, is_refused), "a key node that got no delivery accepts the viewer's token")


@pytest.mark.parametrize("folder_knows", [True, False])
def test_a_token_stays_removed_though_a_restore_gives_up_the_disks_that_knew(
    lab: Lab, folder_knows: bool
) -> None:
    lab.found()
    config, backup = add_admin(lab), back_up(lab, "backup")
    lists = {it: it.read_bytes() for it in lab.directory.glob("nodes/*/admins.toml")}
    if not folder_knows:  # As after a removal through the API.
        lists[lab.directory / "cluster.toml"] = (lab.directory / "cluster.toml").read_bytes()
    lab.dev("stop", "storage-3")
    lab.order("admin-token", "remove", "erin", "--dir", lab.directory)
    lab.dev("down")
    for file, as_delivered in lists.items():
        file.write_bytes(as_delivered)
    restore(lab, backup, backup, backup)
    for name in (*VOTERS, "storage-3"):
        lab.dev("start", name, "--no-wait")

    for name in STORAGE[:2]:
        insist(lab, "node", "resume", name)

    insist(lab, "settings", "list")
    works = within(30, lambda: not lab.attempt("tenant", "list", "--config", config).returncode)
    expect(not works, "the removed token works again")


def test_status_warns_of_a_new_ca_until_the_old_one_is_dropped(lab: Lab) -> None:
    lab.found()

    def shows(kinds: set[str]) -> bool:
        shown = {warning["kind"] for warning in lab.admin("status")["warnings"]}
        return shown & {"ca-undelivered", "old-ca-trusted"} == kinds

    lab.order("pki", "new-ca", "--dir", lab.directory)
    expect(within(20, lambda: shows({"ca-undelivered"})), "no node has the new CA")
    lab.dev("reload")
    expect(within(20, lambda: shows({"old-ca-trusted"})), "every node has both CAs")
    for step in ("renew", "drop-old-ca"):
        insist(lab, "pki", step, "--dir", lab.directory)
        lab.dev("reload")
    expect(within(20, lambda: shows(set())), "the old CA is gone")


@open_bug("new-ca-vouches-for-stolen-s3-certificate")
def test_a_new_ca_vouches_for_no_s3_certificate_from_before(lab: Lab) -> None:
    hosts = ["127.0.0.1"] * 3
    zoned = [f"127.0.0.1@{zone}" for zone in "abc"]
    plan = ("--data-dir", "data", "--key", *hosts, "--storage", *zoned)
    lab.order("init", "--dir", lab.directory, *plan)
    lab.up()
    chain, old = lab.home("storage-1") / "identity/s3.pem", lab.scratch / "old.pem"
    run("openssl", "x509", "-in", chain, "-out", old)

    def verifies(certificate: Path) -> bool:
        """Every handshake shows the present chain, so anybody can offer its link."""
        trust = ("-CAfile", lab.directory / "ca.pem", "-untrusted", chain)
        done = subprocess.run(["openssl", "verify", *trust, certificate], capture_output=True)
        return done.returncode == 0

    require(verifies(old), "the certificate was never valid")
    for step in ("new-ca", "renew", "drop-old-ca"):
        insist(lab, "pki", step, "--dir", lab.directory)
        lab.dev("reload")
    kinds = {"ca-undelivered", "old-ca-trusted"}
    is_replaced = within(20, lambda: not any(it in str(lab.admin("status")) for it in kinds))
    require(is_replaced and verifies(chain), "the CA was not replaced")
    require(old.read_text() not in chain.read_text(), "the node has no new certificate")
    expect(not verifies(old), "the old S3 certificate verifies against the new ca.pem")
