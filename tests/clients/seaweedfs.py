"""A SeaweedFS to import from."""

from __future__ import annotations

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import boto3
from botocore.exceptions import BotoCoreError, ClientError

from cluster import eventually, free_ports
from minio import KEYS, PASSWORD, USER, Minio


@contextmanager
def running() -> Iterator[Minio]:
    port = free_ports()
    # Its parts talk through sockets in /tmp that are named by port, so it gets a /tmp of its own.
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    command += ['mount -t tmpfs tmpfs /tmp && TMPDIR=/tmp exec ./weed server "$@"', "sh"]
    command += ["-ip=127.0.0.1", "-s3", "-s3.port.iceberg=0", "-master.telemetry=false"]
    command += ["-dir=/tmp", "-master.volumeSizeLimitMB=64", "-volume.max=70"]
    parts = ("s3", "master", "volume", "filer")
    command += [f"-{part}.port={number}" for number, part in enumerate(parts, port)]
    url = f"http://127.0.0.1:{port}"
    s3 = boto3.Session(USER, PASSWORD).client("s3", endpoint_url=url)

    def takes_writes(bucket: str) -> bool:
        with suppress(BotoCoreError, ClientError):
            s3.create_bucket(Bucket=bucket)
        with suppress(BotoCoreError, ClientError):
            return bool(s3.put_object(Bucket=bucket, Key="a", Body=b"a"))
        return False

    # That mount may hide the program's own path.
    folder = Path(str(shutil.which("weed"))).resolve().parent
    with subprocess.Popen(command, cwd=folder, env=os.environ | KEYS) as server:
        try:
            # For 15 s after its start it makes only one volume, and other buckets' writes time out.
            eventually(lambda: takes_writes("first") and takes_writes("second"))
            yield Minio(url, s3)
        finally:
            server.kill()
