"""`key destroy --wait`, when its tenant's name passes to another."""

from __future__ import annotations

import os
import signal
import subprocess

import pytest

from .lab import Lab
from .scenes import acme
from .verdicts import expect, require, within


@pytest.mark.time_limit(300)
def test_a_destruction_is_reported_though_its_tenants_name_is_used_again(lab: Lab) -> None:
    acme(lab, 5)
    lab.order("sweep", "pause", "acme")  # The key stays until the command is suspended.
    lab.order("key", "revoke", "acme", "--yes")
    config = str(lab.directory / "admin.toml")
    order = ("key", "destroy", "acme", "--wait", "--yes", "--config", config)

    with subprocess.Popen([os.environ["KEYFALL"], *order], stderr=subprocess.PIPE, text=True) as it:
        try:
            require(it.stderr and any("order stands" in line for line in it.stderr), "no order")
            it.send_signal(signal.SIGSTOP)
            lab.order("sweep", "resume", "acme")
            require(within(60, lambda: lab.is_done("acme")), "the job did not end")
            lab.order("tenant", "delete", "acme", "--yes")
            require(lab.admin("tenant", "create", "acme")["created"], "the name is not free")
            it.send_signal(signal.SIGCONT)
            within(90, lambda: it.poll() is not None)
        finally:
            it.kill()
        said = it.communicate()[1]

    follows_namesake = "no key has been revoked" in said
    expect(it.returncode == 0, f"the key is destroyed, and it says: {said}", sign=follows_namesake)
