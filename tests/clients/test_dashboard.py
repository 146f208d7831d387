"""The Grafana dashboard and the alerts that Keyfall ships, against a real Prometheus."""

from __future__ import annotations

import json
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.error import URLError
from urllib.parse import urlencode, urlsplit
from urllib.request import urlopen

import pytest

from cluster import Cluster, Tenant, eventually, refused

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

DEPLOY = Path(__file__).parents[2] / "deploy"


@contextmanager
def prometheus(tenant: Tenant, folder: Path) -> Iterator[Callable[..., Any]]:
    """Gives a function that calls its API."""
    program = shutil.which("prometheus")
    assert program, "install prometheus from conda-forge"
    nodes = [urlsplit(node["admin_url"]).netloc for node in tenant.cluster.nodes()]
    job = {"job_name": "keyfall", "scheme": "https", "tls_config": {"ca_file": tenant.ca}}
    config = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [str(DEPLOY / "alerts.yaml")],
        "scrape_configs": [job | {"static_configs": [{"targets": nodes}]}],
    }
    (folder / "prometheus.yml").write_text(json.dumps(config))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"

    def ask(route: str, **parameters: str) -> Any:
        with urlopen(f"http://{address}/api/v1/{route}?{urlencode(parameters)}") as answer:
            return json.load(answer)["data"]

    def has_scraped_all() -> bool:
        with suppress(URLError):
            return len(ask("query", query="keyfall_ready")["result"]) == len(nodes)
        return False

    with subprocess.Popen([program, f"--web.listen-address={address}"], cwd=folder) as server:
        try:
            eventually(has_scraped_all)
            yield ask
        finally:
            server.kill()


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """One of its own, since the test checks totals."""
    with Cluster.running(tmp_path / "cluster", tls=False) as running:
        yield running


def test_every_query_of_the_dashboard_finds_figures(
    tenant: Tenant, s3: S3Client, tmp_path: Path
) -> None:
    panels = json.loads((DEPLOY / "grafana.json").read_text())["panels"]
    queries = {it["expr"] for panel in panels for it in panel.get("targets", [])}
    assert len(queries) > 20

    def values(query: str) -> list[float]:
        query = query.replace("$job", "keyfall").replace("$__rate_interval", "2m")
        found = ask("query", query=query)["result"]
        return [float(it["value"][1]) for it in found if it["value"][1] != "NaN"]

    with prometheus(tenant, tmp_path) as ask:
        s3.put_object(Bucket="data", Key="key", Body=bytes(1000))
        with refused("NoSuchKey"):
            s3.get_object(Bucket="data", Key="missing")
        tenant.reprotect()
        deadline, reads = time.time() + 60, 0
        while queries := {it for it in queries if not values(it)}:
            assert time.time() < deadline, queries
            s3.get_object(Bucket="data", Key="key")["Body"].read()
            reads += 1
            time.sleep(0.5)

        for query, total in {
            'keyfall_s3_requests_total{operation="PutObject", status="200"}': 1,
            'keyfall_s3_requests_total{operation="GetObject", status="404"}': 1,
            'keyfall_s3_latency_seconds_count{operation="GetObject"}': 1 + reads,
            "keyfall_s3_received_bytes_total": 1000,
            "keyfall_s3_sent_bytes_total": 1000 * reads,
        }.items():
            queries.add(f"sum({query}) == {total}")
        eventually(lambda: all(map(values, queries)))
        eventually(lambda: {it["health"] for it in ask("rules")["groups"][0]["rules"]} == {"ok"})
