"""Every test runs twice, because clients send checksums differently over HTTP and HTTPS."""

from __future__ import annotations

import shutil
from collections.abc import Iterator
from typing import TYPE_CHECKING

import pytest

from cluster import Cluster, Tenant

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client


@pytest.fixture(scope="session", params=["http", "https"])
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp(request.param) / "cluster"
    with Cluster.running(directory, tls=request.param == "https") as running:
        yield running
    if not request.session.testsfailed:
        shutil.rmtree(directory)


@pytest.fixture
def tenant(cluster: Cluster) -> Tenant:
    return cluster.new_tenant()


@pytest.fixture
def s3(tenant: Tenant) -> S3Client:
    """A client whose tenant has one bucket, `data`, with Object Lock."""
    client = tenant.client()
    client.create_bucket(Bucket="data", ObjectLockEnabledForBucket=True)
    return client
