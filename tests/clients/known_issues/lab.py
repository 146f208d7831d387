"""A cluster with its own network and mounts, whose files are all in memory."""

from __future__ import annotations

import ctypes
import json
import os
import signal
import ssl
import subprocess
import tomllib
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, replace
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from cluster import Cluster, Tenant, run
from raw import Answer, Headers, send_signed

from .verdicts import MISHAPS, require, within

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
STORAGE = ("storage-1", "storage-2", "storage-3")
VOTERS = ("key-1", "key-2", "key-3")
FIRST_RANGES = 4

Env = dict[str, str]
T = TypeVar("T")
R = TypeVar("R")


def in_parallel(work: Callable[[T], R], items: Iterable[T], threads: int = 8) -> list[R]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


@dataclass(frozen=True)
class Bucket:
    """A tenant's one bucket. No request is repeated, so each refusal is seen."""

    lab: Lab
    tenant: Tenant

    def through(self, name: str) -> Bucket:
        return Bucket(self.lab, replace(self.tenant, url=self.lab.process(name)["s3_url"]))

    def send(
        self, method: str, key: str = "", body: bytes = b"", headers: Headers | None = None
    ) -> Answer:
        return send_signed(self.tenant, method, f"/data/{key}".rstrip("/"), headers, body)

    def must(
        self, method: str, key: str = "", body: bytes = b"", headers: Headers | None = None
    ) -> Answer:
        answer = self.send(method, key, body, headers)
        require(answer.status < 300, f"{method} {key} got {answer.status} {answer.code}")
        return answer

    def store(self, count: int, size: int = 9000, prefix: str = "") -> list[str]:
        keys, body = [f"{prefix}{n}" for n in range(count)], os.urandom(size)
        in_parallel(lambda key: self.must("PUT", key, body), keys)
        return keys


@dataclass(frozen=True)
class Lab(Cluster):
    @staticmethod
    def isolated(scratch: Path) -> Lab:
        """Moves the calling thread, and all that it starts from now on, to new namespaces."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare")
        run("mount", "--make-rprivate", "/")
        run("ip", "link", "set", "lo", "up")
        # The size is only a bound. It makes segments as large as on a real disk.
        run("mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", scratch)
        return Lab(scratch / "cluster", tls=False)

    def dismantle(self) -> None:
        with suppress(*MISHAPS):
            for node in self.nodes():
                with suppress(ProcessLookupError):
                    if node["pid"]:
                        os.kill(node["pid"], signal.SIGKILL)
        run("umount", "--lazy", self.scratch)

    @property
    def scratch(self) -> Path:
        return self.directory.parent

    @property
    def token(self) -> str:
        return str(tomllib.loads((self.directory / "admin.toml").read_text())["token"])

    # Starting and stopping

    def plan(
        self, *settings: str, zones: str = "abc", host: str = "127.0.0.1", voters: int = 3
    ) -> None:
        """Writes the configs of the voters, and of a storage node for each letter."""
        run(
            *(os.environ["KEYFALL"], "init", "--dir", self.directory, "--data-dir", "data"),
            *("--no-s3-tls", "--key", *[host] * voters),
            *("--storage", *[f"{host}@{z}" for z in zones]),
            *(f"--set={setting}" for setting in settings),
        )

    def up(self, env: Env | None = None) -> None:
        run(os.environ["KEYFALL"], "dev", "up", "--dir", self.directory, env=env)
        self.settle()

    def found(self, *settings: str, zones: str = "abc", voters: int = 3) -> None:
        self.plan(*settings, zones=zones, voters=voters)
        self.up()

    def settle(self) -> None:
        def is_settled() -> bool:
            return all(row["up"] and row["settled"] for row in self.admin("node", "list"))

        require(within(45, is_settled), "the nodes did not settle")

    def start(self, name: str, env: Env | None = None) -> subprocess.CompletedProcess[str]:
        return self.attempt("dev", "start", name, "--dir", self.directory, env=env)

    @contextmanager
    def serving(self, config: Path) -> Iterator[subprocess.Popen[bytes]]:
        """A node that `keyfall dev` does not manage. It logs beside its config."""
        command = [os.environ["KEYFALL"], "server", "--config", str(config)]
        with (
            config.with_suffix(".log").open("w") as log,
            subprocess.Popen(command, stderr=log) as node,
        ):
            try:
                yield node
            finally:
                node.kill()

    def restart_with(self, name: str, env: Env) -> None:
        self.dev("stop", name)
        self.start(name, env)

    def kill(self, name: str) -> None:
        self.dev("stop", name, "--kill")

    def cut_power(self, name: str) -> None:
        """Leaves the node nothing that was only in its machine's memory."""
        self.kill(name)
        self.order("erase-proof", str(self.data(name)))

    # Looking at nodes

    def home(self, name: str) -> Path:
        return self.directory / "nodes" / name

    def data(self, name: str) -> Path:
        return self.home(name) / "data"

    def config(self, name: str) -> Path:
        return self.home(name) / "keyfall.toml"

    def log(self, name: str) -> str:
        return (self.home(name) / "keyfall.log").read_text()

    def has_started(self, name: str) -> bool:
        return '"message":"started"' in self.log(name)

    def process(self, name: str) -> Any:
        """Its row of `dev nodes`."""
        return next(node for node in self.nodes() if node["name"] == name)

    def member(self, name: str) -> Any:
        """Its row of `node list`."""
        rows = {row["name"]: row for row in self.admin("node", "list")}
        require(name in rows, f"{name} has not joined")
        return rows[name]

    def connect(self, name: str) -> HTTPSConnection:
        trust = ssl.create_default_context(cafile=self.directory / "ca.pem")
        address = urlsplit(self.process(name)["admin_url"]).netloc
        return HTTPSConnection(address, timeout=60, context=trust)

    def is_ready(self, name: str) -> bool:
        with closing(self.connect(name)) as connection:
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200

    # Orders

    def attempt(
        self, *arguments: str | Path, env: Env | None = None
    ) -> subprocess.CompletedProcess[str]:
        """A command that may fail."""
        env = os.environ | {"KEYFALL_CONFIG": str(self.directory / "admin.toml")} | (env or {})
        command = [os.environ["KEYFALL"], *arguments]
        return subprocess.run(
            command, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )

    def order(self, *arguments: str | Path) -> str:
        done = self.attempt(*arguments)
        require(done.returncode == 0, f"{arguments} exited {done.returncode}: {done.stderr}")
        return done.stdout

    def api(
        self,
        route: str,
        body: object = None,
        headers: Headers | None = None,
        through: HTTPSConnection | None = None,
    ) -> Answer:
        """A POST, or with no body a GET."""
        usual = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        connection = through or self.connect("key-1")
        connection.request(method, f"/v1{route}", text, usual | (headers or {}))
        response = connection.getresponse()
        return Answer(response.status, response.read())

    # Tenants

    def bucket(self, tenant: str, *, locked: bool = False) -> Bucket:
        """Of a new tenant, through the first storage node."""
        keys = self.admin("tenant", "create", tenant)
        client = Tenant(self, tenant, keys["access_key"], keys["secret_key"], self.urls()[0])
        bucket = Bucket(self, client)
        bucket.must("PUT", headers={"x-amz-bucket-object-lock-enabled": "true"} if locked else {})
        return bucket

    def bucket_in_each_range(self) -> list[Bucket]:
        """A new cluster's ranges share the random ids of tenants evenly. Key files show the ids."""

        def ids() -> set[int]:
            files = self.directory.glob("nodes/key-*/data/keys/*.key")
            return {int(file.name.split("-")[0], 16) for file in files}

        buckets = dict[int, Bucket]()
        while len(buckets) < FIRST_RANGES:
            earlier = ids()
            bucket = self.bucket(f"tenant-{len(earlier):03}")
            (new,) = ids() - earlier
            buckets.setdefault(new * FIRST_RANGES >> 64, bucket)
        return [buckets[nth] for nth in range(FIRST_RANGES)]

    def begin_job(self, tenant: str) -> None:
        self.order("reprotect", tenant, "--yes", "--no-wait")

    def is_done(self, tenant: str) -> bool:
        return bool(self.admin("status", tenant)["phase"] == "done")

    def blockers(self, tenant: str) -> str:
        return json.dumps(self.admin("status", tenant)["blockers"])

    def audit(self, *tenant: str) -> list[Any]:
        return [json.loads(e) for e in self.order("audit", "list", *tenant, "--json").splitlines()]
