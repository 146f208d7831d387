"""A node that may open fewer files than its limit on connections asks for."""

from __future__ import annotations

import os
import shutil
from contextlib import ExitStack, closing
from pathlib import Path

import raw
from cluster import Cluster, run

OPEN_FILES = 512


def test_idle_connections_leave_a_node_its_files(tmp_path: Path) -> None:
    with Cluster.running(tmp_path / "cluster", tls=False) as cluster, ExitStack() as stack:
        tenant = cluster.new_tenant()
        tenant.client().create_bucket(Bucket="data")
        cluster.dev("down")
        limited = f'ulimit -n {OPEN_FILES} && exec "$0" dev up --dir "$1"'
        run("sh", "-c", limited, os.environ["KEYFALL"], cluster.directory)
        for _ in range(OPEN_FILES):
            connection = stack.enter_context(closing(raw.connect(tenant)))
            connection.request("HEAD", "/data", headers=raw.sign(tenant, "HEAD", "/data"))
            assert connection.getresponse().status == 200
        assert raw.send_signed(tenant, "PUT", "/data/a", body=b"body").status == 200
        tenant.reprotect()
    shutil.rmtree(cluster.directory)
