"""A key file that a node may not open."""

from __future__ import annotations

import os
import shutil
import subprocess

from .lab import VOTERS, Lab
from .scenes import problems
from .verdicts import expect, need, require, within

# Root then heeds a file's mode, as a node's own user does.
UNPRIVILEGED = ("setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all")


def test_one_tenants_unreadable_key_files_stop_no_other_tenant(lab: Lab) -> None:
    need(shutil.which("setpriv"), "setpriv")
    lab.found()
    lab.order("tenant", "create", "acme")
    other = lab.bucket("beta")
    other.store(1)
    pattern = f"keys/*{lab.admin('key', 'list', 'acme')[0]['fingerprint']}*"
    is_filed = within(30, lambda: all(list(lab.data(name).glob(pattern)) for name in VOTERS))
    require(is_filed, "a voter lacks the key")
    lab.dev("down")
    files = [file for name in VOTERS[:2] for file in lab.data(name).glob(pattern)]
    for file in files:
        file.chmod(0)

    def is_served() -> bool:
        try:
            return other.send("GET", "0").status == 200
        except OSError:
            return False

    command = [*UNPRIVILEGED, os.environ["KEYFALL"], "dev", "up", "--dir", str(lab.directory)]
    with subprocess.Popen(command) as starting:
        try:
            # The two may have a leader until they have heard that the third has the key.
            is_named = within(60, lambda: all(file.name in problems(lab) for file in files))
            stays_served = within(30, is_served) and not within(10, lambda: not is_served())
            for file in files:
                file.chmod(0o600)
            require(within(90, is_served), "mending the files did not help")
        finally:
            starting.kill()
    expect(stays_served, "the other tenant is not served until the files are mended")
    expect(is_named, "status does not name the files")
