"""Lesser tokens that fill the admin port hold up no revocation."""

from __future__ import annotations

import ssl
import tomllib
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from urllib.parse import urlsplit

from .lab import Lab, in_parallel
from .verdicts import expect, require, within


def test_viewers_that_send_no_body_keep_no_responder_out(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    roles = {"one": "viewer", "two": "viewer", "third": "viewer", "oncall": "responder"}
    for name, role in roles.items():
        lab.order("admin-token", "add", name, "--dir", lab.directory, "--role", role)
    lab.dev("reload")
    trust = ssl.create_default_context(cafile=lab.directory / "ca.pem")
    address = urlsplit(lab.process("key-1")["admin_url"]).netloc

    def begin(name: str, method: str, path: str, length: int) -> HTTPSConnection:
        token = tomllib.loads((lab.directory / f"admin-{name}.toml").read_text())["token"]
        link = HTTPSConnection(address, timeout=60, context=trust)
        headers = {"Content-Length": str(length), "Content-Type": "application/json"}
        link.request(method, path, headers=headers | {"Authorization": f"Bearer {token}"})
        return link

    def ask(name: str, method: str, path: str, body: bytes = b"") -> int:
        with closing(begin(name, method, path, len(body))) as link:
            link.send(body)
            return link.getresponse().status

    require(within(20, lambda: ask("oncall", "GET", "/v1/tenants") == 200), "no token works")
    with ExitStack() as held:
        viewers = ["one", "two"] * 100
        for link in in_parallel(lambda it: begin(it, "GET", "/v1/tenants", 9), viewers):
            held.enter_context(closing(link))
        require(within(10, lambda: ask("third", "GET", "/v1/tenants") == 503), "places are left")
        status = ask("oncall", "POST", "/v1/revoke", b'{"tenants": ["acme"]}')
        expect(status == 200, f"the responder's revocation gets {status}")
