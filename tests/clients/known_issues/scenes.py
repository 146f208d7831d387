"""Steps that the tests of several topics share."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any

from cluster import run

from .faults import drop_packets
from .lab import Bucket, Env, Lab
from .verdicts import require, within


def found_with(lab: Lab, *options: str, nodes: int = 3, env: Env | None = None) -> None:
    """The options are those of `dev up`, which can also make disks and key learners."""
    command = ("dev", "up", "--dir", str(lab.directory), "--nodes", str(nodes), *options)
    run(os.environ["KEYFALL"], *command, env=env)
    lab.settle()


def acme(lab: Lab, objects: int = 0, *, locked: bool = False, zones: str = "abc") -> Bucket:
    """Founds a cluster with one tenant. Its objects are named by numbers from 0."""
    lab.found(zones=zones)
    bucket = lab.bucket("acme", locked=locked)
    bucket.store(objects)
    return bucket


def insist(lab: Lab, *arguments: str | Path) -> None:
    """Repeats an order that is refused while the cluster is not ready for it."""
    within(40, lambda: lab.order(*arguments) is not None)


def lines(lab: Lab, *arguments: str) -> list[Any]:
    return [json.loads(line) for line in lab.order(*arguments, "--json").splitlines()]


def problems(lab: Lab) -> str:
    return json.dumps(lab.admin("status")["problems"])


def metrics(lab: Lab, name: str) -> str:
    with closing(lab.connect(name)) as connection:
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode()


def outstanding_after_a_job(lab: Lab, tenant: str = "acme", *options: str) -> list[str]:
    certificate = lab.admin("reprotect", tenant, "--yes", *options)
    return [disk["node"] for disk in certificate["disks_outstanding"]]


def with_new_key(bucket: Bucket, *options: str) -> Bucket:
    return Bucket(bucket.lab, bucket.tenant.with_new_key(*options))


def as_importer(bucket: Bucket) -> Bucket:
    """With the kind of access key that `keyfall import` makes."""
    terms = {"write": True, "release_locks": False, "terms": {"imports": True}}
    route = f"/tenants/{bucket.tenant.name}/access-keys"
    keys = json.loads(bucket.lab.api(route, terms, {"Idempotency-Key": "import"}).body)
    tenant = replace(bucket.tenant, access_key=keys["access_key"], secret_key=keys["secret_key"])
    return Bucket(bucket.lab, tenant)


def as_undeleted(origin: dict[str, str]) -> dict[str, str]:
    """The headers with which an import writes a version into an open bucket."""
    fields = origin | {"undelete": "true"}
    return {f"x-amz-keyfall-import-{name}": value for name, value in fields.items()}


def move_to_volume(lab: Lab, folder: Path, mib: int) -> None:
    """The folder of a stopped node becomes a mount, with the same files."""
    aside = lab.scratch / "aside"
    run("cp", "-a", folder, aside)
    shutil.rmtree(folder)
    folder.mkdir()
    run("mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "tmpfs", folder)
    run("cp", "-a", f"{aside}/.", folder)
    shutil.rmtree(aside)


class Links:
    """Restarts the cluster with a group id for each node, by which the firewall tells callers."""

    def __init__(self, lab: Lab) -> None:
        self.rows = {row["name"]: row for row in lab.admin("node", "list")}
        lab.dev("down")
        for name in self.rows:
            command = ("dev", "start", name, "--no-wait", "--dir", str(lab.directory))
            subprocess.run([os.environ["KEYFALL"], *command], group=self.group(name), check=True)
        lab.settle()

    def group(self, name: str) -> int:
        return 5000 + list(self.rows).index(name)

    def cut(self, one: str, other: str) -> None:
        for caller, called in ((one, other), (other, one)):
            port = self.rows[called]["address"].rpartition(":")[2]
            drop_packets(f"meta skgid {self.group(caller)} tcp dport {port}")


def replace_disk(lab: Lab, name: str) -> None:
    """Returns once control knows of the empty one."""
    earlier = lab.member(name)["incarnation"]
    lab.kill(name)
    shutil.rmtree(lab.data(name))
    lab.dev("start", name, "--no-wait")
    require(within(60, lambda: lab.member(name)["incarnation"] > earlier), "it did not start")
