"""A token gets only what is its own."""

from __future__ import annotations

import json
import tomllib
from concurrent.futures import ThreadPoolExecutor

from raw import Answer, Headers

from .faults import drop_packets
from .lab import VOTERS, Lab
from .verdicts import expect, require, within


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
