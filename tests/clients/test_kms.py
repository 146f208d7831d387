"""Root keys that SoftHSM wraps, by the recipe in docs/keys.md."""

from __future__ import annotations

import re
import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import Cluster, eventually, run

MODULE = "/usr/lib/softhsm/libsofthsm2.so"
RECIPE = Path(__file__).parents[2] / "deploy/kms-pkcs11"
VOTERS = ["key-1", "key-2", "key-3"]
WRAPPED, PLAIN = "keyfall-wrapped-root-key-1", "keyfall-root-key-1"


class Site:
    """A cluster with one object, and an HSM that counts its calls and can be made to hang."""

    def __init__(self, cluster: Cluster, hsm: Path) -> None:
        self.cluster, self.hsm = cluster, hsm
        self.tenant = cluster.new_tenant()
        self.tenant.client().create_bucket(Bucket="data")
        self.tenant.client().put_object(Bucket="data", Key="key", Body=b"kept")

    def data_dir(self, node: str) -> Path:
        return next(Path(it["data_dir"]) for it in self.cluster.nodes() if it["name"] == node)

    def file(self, node: str, name: str) -> Path:
        return self.data_dir(node).with_name(name)

    def wait_for_only_key(self, node: str, kind: str) -> None:
        file = self.file(node, "root.key")
        eventually(lambda: [line.split()[0] for line in file.read_text().splitlines()] == [kind])

    def restart_with(self, node: str, lines: str) -> None:
        self.cluster.dev("stop", node)
        with self.file(node, "keyfall.toml").open("a") as config:
            config.write(lines)
        self.cluster.dev("start", node)

    def check_object(self) -> None:
        assert self.tenant.client().get_object(Bucket="data", Key="key")["Body"].read() == b"kept"


@pytest.fixture
def hsm(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    (tmp_path / "tokens").mkdir()
    (tmp_path / "softhsm.conf").write_text(f"directories.tokendir = {tmp_path}/tokens\n")
    (tmp_path / "pin").write_text("864213\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(tmp_path / "softhsm.conf"))
    pins = "--pin 864213 --so-pin 5678"
    run(*f"softhsm2-util --init-token --free --label keyfall {pins}".split())
    key = "--keygen --key-type AES:32 --id 01 --sensitive --private"
    run(*f"pkcs11-tool --module {MODULE} --token-label keyfall --pin 864213 {key}".split())
    (tmp_path / "kms").write_text(
        f"#!/bin/sh\ncd {tmp_path}\necho $1 >> calls\n[ -e hangs ] && sleep 600\n"
        f"exec {RECIPE} $1 {MODULE} pin\n"
    )
    (tmp_path / "kms").chmod(0o700)
    return tmp_path


@pytest.fixture
def site(hsm: Path) -> Iterator[Site]:
    """Its voters began with plain root keys, and have adopted the HSM."""
    table = f'\n[kms]\nwrap = ["{hsm}/kms", "encrypt"]\nunwrap = ["{hsm}/kms", "decrypt"]\n'
    with Cluster.running(hsm / "cluster", tls=False) as cluster:
        site = Site(cluster, hsm)
        for node in VOTERS:
            site.restart_with(node, f'{table}timeout = "10s"\n')
            site.wait_for_only_key(node, WRAPPED)
        yield site
    shutil.rmtree(cluster.directory)


def test_only_a_start_and_a_rotation_use_the_hsm_and_a_node_can_leave_it(site: Site) -> None:
    calls = site.hsm / "calls"
    calls.unlink()
    site.tenant.reprotect()
    assert not calls.exists()
    site.cluster.admin("root-key", "rotate")
    assert sorted(calls.read_text().split()) == ["decrypt"] * 3 + ["encrypt"] * 3
    calls.unlink()
    site.cluster.restart()
    site.check_object()
    assert calls.read_text().split() == ["decrypt"] * 3

    for node in VOTERS:
        site.restart_with(node, "leave = true\n")
        site.wait_for_only_key(node, PLAIN)
        config = site.file(node, "keyfall.toml")
        config.write_text(re.sub(r"(?m)^(un)?wrap = .*\n", "", config.read_text()))
    shutil.rmtree(site.hsm / "tokens")
    site.cluster.restart()
    site.check_object()


@pytest.mark.parametrize("words", ["No slot with token", "did not answer within 10s"])
def test_an_hsm_that_is_gone_or_hangs_loses_nothing(site: Site, words: str) -> None:
    tokens, aside = site.hsm / "tokens", site.hsm / ("hangs" if "answer" in words else "aside")
    before = [site.file(node, "root.key").read_text() for node in VOTERS]
    tokens.rename(aside)
    tokens.mkdir()
    with pytest.raises(AssertionError, match=f"`kms.wrap` .*{words}"):
        site.cluster.admin("root-key", "rotate")
    site.tenant.reprotect()
    site.cluster.dev("stop", "key-1")
    with suppress(AssertionError):  # The command fails only if the node ends at once.
        site.cluster.dev("start", "key-1")
    eventually(lambda: any(node["pid"] is None for node in site.cluster.nodes()))
    log = site.file("key-1", "keyfall.log").read_text()
    assert re.search(f"cannot unwrap the root key file .*{words}", log)
    assert [site.file(node, "root.key").read_text() for node in VOTERS] == before

    aside.rename(tokens)
    site.cluster.restart()
    site.check_object()


def test_a_node_whose_table_is_gone_says_so_and_keeps_its_key(site: Site) -> None:
    config, before = site.file("key-1", "keyfall.toml"), site.file("key-1", "root.key").read_text()
    config.write_text(config.read_text().split("[kms]")[0])
    with pytest.raises(AssertionError, match=r"needs its \[kms\] table"):
        site.restart_with("key-1", "")
    assert site.file("key-1", "root.key").read_text() == before


def test_a_backup_is_made_and_restored_under_the_hsm(site: Site) -> None:
    def backup(node: str, *verb: str) -> None:
        config, key = site.file(node, "keyfall.toml"), site.hsm / "backup.key"
        places = f"{site.hsm}/backup --node {config} --backup-key {key}"
        site.cluster.admin("backup", *verb, *places.split())

    backup("key-1", "create")
    site.cluster.dev("down")
    for node in VOTERS:
        shutil.rmtree(site.data_dir(node))
        site.file(node, "root.key").unlink()
        backup(node, "restore", "--control")
        kind, fingerprint = site.file(node, "root.key").read_text().split()[:2]
        sealers = {file.stem.split("-")[-1] for file in site.data_dir(node).glob("keys/*.key")}
        assert (kind, sealers) == (WRAPPED, {fingerprint[:16]})
    site.cluster.dev("up")
    site.check_object()
    site.wait_for_only_key("key-1", WRAPPED)
