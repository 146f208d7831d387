"""A `keyfall dev` cluster, its tenants, and clients that know only an endpoint and keys."""

from __future__ import annotations

import json
import os
import socket
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

MIB = 1 << 20
PORTS_PER_CLUSTER = 30
PORTS_PER_WORKER = 10 * PORTS_PER_CLUSTER

# Nothing of the user's own AWS set-up may change what the clients send, or where.
for name in [name for name in os.environ if name.startswith(("AWS_", "RCLONE_", "RESTIC_"))]:
    del os.environ[name]
os.environ.update(
    AWS_CONFIG_FILE=os.devnull,
    AWS_SHARED_CREDENTIALS_FILE=os.devnull,
    AWS_EC2_METADATA_DISABLED="true",
    no_proxy="*",
    NO_PROXY="*",
)


def run(*command: str | Path, env: dict[str, str] | None = None) -> str:
    done = subprocess.run(
        command, env=os.environ | (env or {}), capture_output=True, text=True, timeout=600
    )
    assert done.returncode == 0, f"{command} exited {done.returncode}:\n{done.stderr}"
    return done.stdout


def eventually(holds: Callable[[], bool]) -> None:
    deadline = time.time() + 60
    while not holds():
        assert time.time() < deadline
        time.sleep(0.05)


def is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def free_ports() -> int:
    first = int(os.environ.get("KEYFALL_TEST_PORT", "16000"))
    # Workers that look at the same moment must not find the same ports.
    first += PORTS_PER_WORKER * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    while not all(is_free(port) for port in range(first, first + PORTS_PER_CLUSTER)):
        first += PORTS_PER_CLUSTER
    return first


@dataclass(frozen=True)
class Cluster:
    directory: Path
    tls: bool

    @staticmethod
    @contextmanager
    def running(directory: Path, *options: str, tls: bool) -> Iterator[Cluster]:
        cluster = Cluster(directory, tls)
        try:
            cluster.dev("up", "--port", str(free_ports()), *options, *(["--tls"] if tls else []))
            yield cluster
        finally:
            cluster.dev("down")

    def dev(self, *arguments: str) -> str:
        return run(os.environ["KEYFALL"], "dev", *arguments, "--dir", self.directory)

    def admin(self, *arguments: str) -> Any:
        config = {"KEYFALL_CONFIG": str(self.directory / "admin.toml")}
        return json.loads(run(os.environ["KEYFALL"], *arguments, "--json", env=config))

    def restart(self) -> None:
        self.dev("down")
        self.dev("up")

    def nodes(self) -> Any:
        return json.loads(self.dev("nodes", "--json"))

    def urls(self) -> list[str]:
        return [node["s3_url"] for node in self.nodes() if node["role"] == "storage"]

    def new_tenant(self) -> Tenant:
        name = f"tenant-{uuid.uuid4().hex[:12]}"
        keys = self.admin("tenant", "create", name)
        return Tenant(self, name, keys["access_key"], keys["secret_key"], self.urls()[0])


@dataclass(frozen=True)
class Tenant:
    cluster: Cluster
    name: str
    access_key: str
    secret_key: str
    url: str

    @property
    def ca(self) -> str:
        return str(self.cluster.directory / "ca.pem")

    def client(self, url: str | None = None, config: Config | None = None) -> S3Client:
        return boto3.Session(self.access_key, self.secret_key).client(
            "s3", endpoint_url=url or self.url, verify=self.ca, config=config
        )

    def presign(self, operation: str, **parameters: Any) -> str:
        client = self.client(config=Config(signature_version="s3v4"))
        return client.generate_presigned_url(operation, parameters)

    def with_new_key(self, *options: str) -> Tenant:
        keys = self.cluster.admin("access-key", "add", self.name, *options)
        return replace(self, access_key=keys["access_key"], secret_key=keys["secret_key"])

    def audit(self) -> list[Any]:
        return self.listed("audit", "list")

    def access_log(self) -> list[Any]:
        return self.listed("access-log")

    def listed(self, *command: str) -> list[Any]:
        config = {"KEYFALL_CONFIG": str(self.cluster.directory / "admin.toml")}
        lines = run(os.environ["KEYFALL"], *command, self.name, "--json", env=config)
        return [json.loads(line) for line in lines.splitlines()]

    def reprotect(self) -> None:
        """Returns once every key version that the tenant has had is destroyed."""
        self.cluster.admin("reprotect", self.name, "--again", "--yes")
        states = [key["state"] for key in self.cluster.admin("key", "list", self.name)]
        assert states[-2:] == ["destroyed", "active"]


@contextmanager
def refused(*codes: str) -> Iterator[None]:
    with pytest.raises(ClientError) as caught:
        yield
    assert caught.value.response["Error"]["Code"] in codes
