"""A MinIO to import from."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from cluster import Tenant, eventually, free_ports

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

USER, PASSWORD = "archive", "only-for;this#test"
KEYS = {"AWS_ACCESS_KEY_ID": USER, "AWS_SECRET_ACCESS_KEY": PASSWORD}


@dataclass(frozen=True)
class Minio:
    url: str
    s3: S3Client

    @staticmethod
    @contextmanager
    def running(directory: Path, *options: str) -> Iterator[Minio]:
        address = f"127.0.0.1:{free_ports()}"
        settings = {
            "MINIO_ROOT_USER": USER,
            "MINIO_ROOT_PASSWORD": PASSWORD,
            "MINIO_KMS_SECRET_KEY": f"key:{'A' * 43}=",
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
        }
        command = ["minio", *options, "server", "--quiet", "--address", address, "--certs-dir"]
        command += [str(directory / "certs"), str(directory / "data")]
        client = boto3.Session(USER, PASSWORD).client(
            "s3", endpoint_url=f"http://{address}", config=Config(max_pool_connections=32)
        )
        minio = Minio(f"http://{address}", client)
        with subprocess.Popen(command, env=os.environ | settings) as server:
            try:
                eventually(minio.is_serving)
                yield minio
            finally:
                server.kill()
        shutil.rmtree(directory)

    def is_serving(self) -> bool:
        try:
            self.s3.list_buckets()
        except (BotoCoreError, ClientError):
            return False
        return True

    def begin_import(
        self, tenant: Tenant, *options: str, env: dict[str, str] = KEYS
    ) -> subprocess.Popen[str]:
        command = [os.environ["KEYFALL"], "import", tenant.name, "--from", self.url, "--json"]
        command += ["--config", str(tenant.cluster.directory / "admin.toml"), *options]
        return subprocess.Popen(command, env=os.environ | env, stdout=subprocess.PIPE, text=True)

    def run_import(
        self, tenant: Tenant, *options: str, env: dict[str, str] = KEYS
    ) -> tuple[Any, list[Any]]:
        return outcome_of(self.begin_import(tenant, *options, env=env))


def open_buckets(tenant: Tenant, *options: str) -> list[str]:
    opened: list[str] = tenant.cluster.admin("import", tenant.name, "--open", *options)["open"]
    return opened


def outcome_of(importing: subprocess.Popen[str]) -> tuple[Any, list[Any]]:
    """The counts and the problems of an import that ran to its end."""
    *problems, counts = map(json.loads, importing.communicate(timeout=900)[0].splitlines())
    assert (importing.returncode, counts["problems"]) == (int(bool(problems)), len(problems))
    return counts, problems
