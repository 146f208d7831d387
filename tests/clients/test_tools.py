"""The AWS CLI, s3cmd, rclone, restic and boto3's transfer manager, with their defaults."""

from __future__ import annotations

import os
from pathlib import Path

import pytest

import raw
from cluster import MIB, Tenant, run

FILES = {
    "empty": 0,
    "small.txt": 100,
    "a folder/naïve & <odd>+100%.bin": 70_000,
    "a folder/deep/one chunk": MIB,
    "large.bin": 21 * MIB + 5,
}


@pytest.fixture
def source(tmp_path: Path) -> Path:
    for name, size in FILES.items():
        path = tmp_path / "source" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(size))
        # Objects' dates are whole seconds, so a file could look newer than its upload.
        second = int(path.stat().st_mtime)
        os.utime(path, (second, second))
    return tmp_path / "source"


def contents(root: Path) -> dict[Path, bytes]:
    return {path.relative_to(root): path.read_bytes() for path in root.rglob("*") if path.is_file()}


def credentials(tenant: Tenant) -> dict[str, str]:
    return {"AWS_ACCESS_KEY_ID": tenant.access_key, "AWS_SECRET_ACCESS_KEY": tenant.secret_key}


def test_boto3_transfers(tenant: Tenant, source: Path, tmp_path: Path) -> None:
    s3 = tenant.client()
    s3.create_bucket(Bucket="files")
    for name in FILES:
        s3.upload_file(str(source / name), "files", name)
        s3.copy({"Bucket": "files", "Key": name}, "files", f"copy/{name}")
        s3.download_file("files", f"copy/{name}", str(tmp_path / "back"))
        assert (tmp_path / "back").read_bytes() == (source / name).read_bytes()
    pages = s3.get_paginator("list_objects_v2").paginate(
        Bucket="files", Prefix="copy/", PaginationConfig={"PageSize": 2}
    )
    listed = {item["Key"]: item["Size"] for page in pages for item in page["Contents"]}
    assert listed == {f"copy/{name}": size for name, size in FILES.items()}


def test_aws_cli(tenant: Tenant, source: Path, tmp_path: Path) -> None:
    def aws(*arguments: str | Path) -> str:
        endpoint = ["--endpoint-url", tenant.url, "--ca-bundle", tenant.ca]
        return run("aws", *endpoint, "s3", *arguments, env=credentials(tenant))

    aws("mb", "s3://files")
    aws("sync", source, "s3://files/first")
    tenant.reprotect()
    assert aws("sync", source, "s3://files/first") == ""
    aws("mv", "--recursive", "s3://files/first", "s3://files/second")
    aws("sync", "s3://files/second", tmp_path / "back")
    assert contents(tmp_path / "back") == contents(source)
    aws("rb", "--force", "s3://files")
    assert aws("ls") == ""


def test_s3cmd_with_its_defaults(tenant: Tenant, source: Path, tmp_path: Path) -> None:
    def s3cmd(*arguments: str | Path) -> str:
        host = tenant.url.split("//")[1]
        options = ["--config", os.devnull, "--host", host, "--host-bucket", host]
        options += ["--ca-certs", tenant.ca] if tenant.cluster.tls else ["--no-ssl"]
        return run("s3cmd", *options, *arguments, env=credentials(tenant))

    s3cmd("mb", "s3://files")
    s3cmd("sync", f"{source}/", "s3://files/first/")
    tenant.reprotect()
    s3cmd("mv", "--recursive", "s3://files/first/", "s3://files/second/")
    assert "100" in s3cmd("info", "s3://files/second/small.txt")
    s3cmd("sync", "s3://files/second/", f"{tmp_path}/back/")
    assert contents(tmp_path / "back") == contents(source)
    s3cmd("rb", "--recursive", "--force", "s3://files")
    assert s3cmd("ls") == ""


def test_rclone(tenant: Tenant, source: Path, tmp_path: Path) -> None:
    def rclone(*arguments: str | Path) -> str:
        remote = {
            "RCLONE_CONFIG": os.devnull,
            "RCLONE_CONFIG_KF_TYPE": "s3",
            "RCLONE_CONFIG_KF_PROVIDER": "Other",
            "RCLONE_CONFIG_KF_ENDPOINT": tenant.url,
            "RCLONE_CONFIG_KF_ACCESS_KEY_ID": tenant.access_key,
            "RCLONE_CONFIG_KF_SECRET_ACCESS_KEY": tenant.secret_key,
        }
        return run("rclone", "--ca-cert", tenant.ca, "--retries", "1", *arguments, env=remote)

    rclone("sync", source, "kf:files/whole")
    rclone("sync", "--s3-upload-cutoff", "5M", source, "kf:files/parts")
    tenant.reprotect()
    rclone("check", source, "kf:files/whole")
    rclone("check", "--download", source, "kf:files/parts")
    rclone("move", "kf:files/parts", "kf:files/moved")
    rclone("copy", "kf:files/moved", tmp_path / "back")
    assert contents(tmp_path / "back") == contents(source)
    link = rclone("link", "kf:files/whole/small.txt").strip()
    assert raw.send(tenant, "GET", link).body == (source / "small.txt").read_bytes()
    rclone("purge", "kf:files")
    assert rclone("lsd", "kf:") == ""


def test_a_restic_backup_checks_out_after_a_job(
    tenant: Tenant, source: Path, tmp_path: Path
) -> None:
    def restic(*arguments: str | Path) -> str:
        repository = {"RESTIC_REPOSITORY": f"s3:{tenant.url}/backups", "RESTIC_PASSWORD": "test"}
        options = ["--no-cache", "--cacert", tenant.ca]
        return run("restic", *options, *arguments, env=credentials(tenant) | repository)

    restic("init")
    restic("backup", source)
    tenant.reprotect()
    assert "no errors were found" in restic("check", "--read-data")
    restic("restore", "latest", "--target", tmp_path / "back")
    assert contents(tmp_path / "back" / source.relative_to("/")) == contents(source)
