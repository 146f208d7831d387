"""A node that may open fewer files than its connections and segments ask for."""

from __future__ import annotations

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import raw
from cluster import Cluster, Tenant, run

OPEN_FILES = 512


def restart_with_few_files(cluster: Cluster) -> None:
    cluster.dev("down")
    limited = f'ulimit -n {OPEN_FILES} && exec "$0" dev up --dir "$1"'
    run("sh", "-c", limited, os.environ["KEYFALL"], cluster.directory)


def test_idle_connections_leave_a_node_its_files(tmp_path: Path) -> None:
    with Cluster.running(tmp_path / "cluster", tls=False) as cluster, ExitStack() as stack:
        tenant = cluster.new_tenant()
        tenant.client().create_bucket(Bucket="data")
        restart_with_few_files(cluster)
        for _ in range(OPEN_FILES):
            connection = stack.enter_context(closing(raw.connect(tenant)))
            connection.request("HEAD", "/data", headers=raw.sign(tenant, "HEAD", "/data"))
            assert connection.getresponse().status == 200
        assert raw.send_signed(tenant, "PUT", "/data/a", body=b"body").status == 200
        tenant.reprotect()
    shutil.rmtree(cluster.directory)


def test_segments_leave_a_node_its_files(tmp_path: Path) -> None:
    with Cluster.running(tmp_path / "cluster", tls=False) as cluster:
        restart_with_few_files(cluster)
        url = cluster.urls()[0]

        def store(keys: dict[str, str]) -> Tenant:
            tenant = Tenant(cluster, keys["tenant"], keys["access_key"], keys["secret_key"], url)
            assert raw.send_signed(tenant, "PUT", "/data").status == 200
            assert raw.send_signed(tenant, "PUT", "/data/a", body=b"body").status == 200
            return tenant

        made = cluster.admin("tenant", "create", *(f"t{n}" for n in range(2 * OPEN_FILES)))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(store, made))[-1].reprotect()
    shutil.rmtree(cluster.directory)
