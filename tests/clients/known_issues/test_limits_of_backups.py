"""Backups that are of the wrong cluster."""

from __future__ import annotations

import shutil

from .lab import Lab
from .scenes import acme
from .test_departed_nodes import backup
from .verdicts import expect


def test_an_offline_backup_refuses_a_namesakes_directory_that_came_with_its_root_key(
    lab: Lab,
) -> None:
    other = Lab(lab.scratch / "other", tls=False)
    acme(other)
    other.dev("down")
    lab.plan()
    other.data("key-1").rename(lab.data("key-1"))
    shutil.copy(other.home("key-1") / "root.key", lab.home("key-1"))

    done = backup(lab, "create", lab.scratch / "backup", "key-1", "--offline")

    expect(done.returncode, "it backs up another cluster")
    expect("another CA" in done.stderr, done.stderr)
    (lab.data("key-1") / "trusted-cas.pem").unlink()
    again = backup(lab, "create", lab.scratch / "backup", "key-1", "--offline")
    expect(again.returncode == 0, f"the refusal's advice fails: {again.stderr}")
