"""A token gets only what is its own."""

from __future__ import annotations

import json
import re
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from raw import Answer, Headers

from .faults import drop_packets
from .lab import VOTERS, Lab, in_parallel
from .verdicts import expect, require, within

DESCRIPTION = Path(__file__).parents[3] / "crates/keynode/admin/openapi.yaml"


def add_token(lab: Lab, name: str, *limits: str) -> Headers:
    lab.order("admin-token", "add", name, "--dir", lab.directory, *limits)
    token = tomllib.loads((lab.directory / f"admin-{name}.toml").read_text())["token"]
    return {"Authorization": f"Bearer {token}"}


def test_a_key_node_that_lags_lets_no_token_reach_the_namesake_of_its_tenant(lab: Lab) -> None:
    # The lease must outlast the test, or the key node would refuse every token.
    lab.found("lease=30s")
    lab.order("tenant", "create", "acme")
    former = add_token(lab, "former", "--role", "responder", "--tenant", "acme")
    lab.order("tenant", "delete", "acme", "--yes")
    leader = lab.admin("status")["leader"]
    lagging = next(name for name in VOTERS if name != leader)
    asking, ordering = lab.connect(lagging), lab.connect(lagging)
    creating, watching = lab.connect(leader), lab.connect(leader)
    drop_packets(f"tcp dport {lab.member(lagging)['address'].split(':')[1]}")

    def namesakes_keys() -> list[str]:
        keys = json.loads(lab.api("/tenants/acme/keys", through=watching).body)
        return [key["state"] for key in keys]

    with ThreadPoolExecutor() as pool:
        pool.submit(lab.api, "/tenants", {"names": ["acme"]}, through=creating)
        require(within(20, lambda: namesakes_keys() == ["active"], every=0.02), "no new tenant")
        question = pool.submit(lab.api, "/tenants/acme/access-keys", None, former, asking)
        pool.submit(lab.api, "/revoke", {"tenants": ["acme"]}, former, ordering).result()

    seen = (question.result().status, namesakes_keys())
    expect(seen in [(403, ["active"]), (503, ["active"])], f"the token got through: {seen}")


def test_a_repeated_webhook_order_shows_only_its_own_secret_and_is_audited(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")

    def set_webhook(key: str) -> Answer:
        return lab.api("/webhook", {"url": "http://127.0.0.1:9/events"}, {"Idempotency-Key": key})

    def showings() -> int:
        return sum(entry["action"] == "show-webhook-secret" for entry in lab.audit())

    secrets = {json.loads(set_webhook("first").body)["secret"] for _ in range(3)}
    require(len(secrets) == 1, "a repeat made another secret")
    require(set_webhook("later").status == 200, "the secret was not replaced")

    expect(set_webhook("first").status == 400, "the repeat was shown the later secret")
    expect(within(10, lambda: showings() == 2), "a secret was shown again with no audit entry")


def expect_no_route_to_name_a_rival(lab: Lab, *left_out: str) -> None:
    is_held_up = within(60, lambda: "rival" in lab.blockers("acme"))
    require(is_held_up, f"no rival holds up the job: {lab.blockers('acme')}")
    own = add_token(lab, "own", "--role", "responder", "--tenant", "acme")
    fingerprint = lab.admin("key", "list", "rival")[0]["fingerprint"]
    routes = re.findall(r"^  /v1(/\S+):$", DESCRIPTION.read_text(), re.MULTILINE)
    require(len(routes) > 40, "the routes were not found")
    paths = [it.replace("{tenant}", "acme").replace("{fingerprint}", fingerprint) for it in routes]
    calls: list[tuple[str, object]] = [(re.sub("[{}]", "", path), None) for path in paths]
    calls = [call for call in calls if call[0] not in left_out]
    calls += [("/reprotect", {"tenants": ["acme"], how: True}) for how in ("again", "attach")]
    calls += [(path, {"tenants": ["acme"]}) for path in ("/reprotect", "/revoke")]

    answers = in_parallel(lambda call: lab.api(*call, own), calls)

    by_path = {path: answer for (path, _), answer in zip(calls, answers, strict=True)}
    require(json.loads(by_path["/tenants/acme"].body)["blockers"], "the tenant sees no blocker")
    leaks = [answer.body for answer in answers if b"rival" in answer.body]
    expect(not leaks, f"the tenant's token is shown {leaks}")


def test_an_eviction_beside_a_dead_node_shows_a_tenant_no_other_tenant(lab: Lab) -> None:
    lab.found(zones="abcd")
    lab.bucket("acme").store(40, 10)
    # So many that each range has some.
    lab.order("tenant", "create", "rival", *(f"rival-{n}" for n in range(60)))
    lab.dev("stop", "storage-4")
    evictions = (lab.attempt("node", "evict", f"storage-{n}", "--yes") for n in (3, 2, 1))
    require(any(done.returncode == 0 for done in evictions), "no eviction was taken")
    lab.begin_job("acme")

    # These wait for the tenant's own range, which may have stopped. The next test asks them.
    scans = (f"/tenants/acme/{route}" for route in ("usage", "dry-run", "exposure"))
    expect_no_route_to_name_a_rival(lab, "/usage", *scans)


def test_an_eviction_that_meets_damage_shows_a_tenant_no_other_object(lab: Lab) -> None:
    lab.found(zones="abcde")
    lab.bucket("acme").store(40, 10)
    own_segments = set(lab.directory.glob("nodes/*/data/segments/*.seg"))
    # The job waits only for a node that has some of the tenant's data.
    evicted = max(own_segments, key=lambda it: len(it.read_bytes().rstrip(b"\0"))).parents[2].name
    lab.bucket("rival").store(150, 3000, prefix="rival-")
    lab.dev("down")
    for segment in set(lab.directory.glob("nodes/*/data/segments/*.seg")) - own_segments:
        data = bytearray(segment.read_bytes())
        for at in range(6000, len(data.rstrip(b"\0")) * 2 // 3, 1500):
            data[at] ^= 1
        segment.write_bytes(data)
    lab.dev("up")
    lab.order("sweep", "pause", "acme")
    lab.begin_job("acme")
    lab.order("node", "evict", evicted, "--yes")

    expect_no_route_to_name_a_rival(lab)
