"""Requests that no SDK would make, signed by botocore and sent as they are."""

from __future__ import annotations

import http.client
import re
import ssl
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from cluster import Tenant

Headers = dict[str, str]


@dataclass(frozen=True)
class Answer:
    status: int
    body: bytes
    headers: Headers = field(default_factory=dict)

    @property
    def code(self) -> str | None:
        found = re.search(rb"<Code>(\w+)</Code>", self.body)
        return found[1].decode() if found else None


def connect(tenant: Tenant) -> http.client.HTTPConnection:
    address = urlsplit(tenant.url).netloc
    if not tenant.cluster.tls:
        return http.client.HTTPConnection(address, timeout=60)
    trust = ssl.create_default_context(cafile=tenant.ca)
    return http.client.HTTPSConnection(address, timeout=60, context=trust)


def sign(
    tenant: Tenant,
    method: str,
    target: str,
    headers: Headers | None = None,
    region: str = "us-east-1",
) -> Headers:
    defaults = {"Host": urlsplit(tenant.url).netloc, "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
    request = AWSRequest(method, tenant.url + target, defaults | (headers or {}))
    SigV4Auth(Credentials(tenant.access_key, tenant.secret_key), "s3", region).add_auth(request)
    return dict(request.headers.items())


def send(
    tenant: Tenant, method: str, target: str, headers: Headers | None = None, body: bytes = b""
) -> Answer:
    """`target` may be a whole URL of the tenant's endpoint, such as a presigned one."""
    connection = connect(tenant)
    try:
        encoded = {name: value.encode() for name, value in (headers or {}).items()}
        connection.request(method, target.removeprefix(tenant.url), body, encoded)
        response = connection.getresponse()
        decoded = {name: value.encode("latin-1").decode() for name, value in response.getheaders()}
        return Answer(response.status, response.read(), decoded)
    finally:
        connection.close()


def send_signed(
    tenant: Tenant, method: str, target: str, headers: Headers | None = None, body: bytes = b""
) -> Answer:
    return send(tenant, method, target, sign(tenant, method, target, headers), body)
