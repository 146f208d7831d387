"""Orders and reports whose answers differ from what happened."""

from __future__ import annotations

import os
import signal
import subprocess

import pytest

from .lab import Lab
from .scenes import acme, found_with, insist, problems, with_new_key
from .verdicts import expect, require, within

ONCE = {"Idempotency-Key": "once"}


def test_a_deletion_is_reported_though_the_name_is_used_again(lab: Lab) -> None:
    acme(lab, 20)
    lab.dev("stop", "storage-3")  # The deletion cannot end before the command is suspended.
    config = str(lab.directory / "admin.toml")
    command = [os.environ["KEYFALL"], "tenant", "delete", "acme", "--yes", "--config", config]

    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as deletion:
        try:
            require(deletion.stderr and "goes on" in deletion.stderr.readline(), "it did not begin")
            deletion.send_signal(signal.SIGSTOP)
            lab.start("storage-3")
            require(within(60, lambda: lab.is_done("acme")), "the deletion did not end")
            require(lab.admin("tenant", "create", "acme")["created"], "the name is not free")
            deletion.send_signal(signal.SIGCONT)
            within(20, lambda: deletion.poll() is not None)
        finally:
            deletion.kill()
        said = deletion.communicate()[1]

    expect(deletion.returncode == 0, f"the tenant is deleted, and the command says: {said}")


@pytest.mark.time_limit(240)
@pytest.mark.parametrize("who", ["admin", "all", "responder"])
def test_a_job_is_reported_though_its_tenants_name_is_used_again(lab: Lab, who: str) -> None:
    acme(lab, 5)
    limits = ("--role", "responder", "--tenant", "acme")
    lab.order("admin-token", "add", "dana", "--dir", lab.directory, *limits)
    lab.dev("stop", "storage-3")  # The job cannot end before the command is suspended.
    config = str(lab.directory / ("admin-dana.toml" if who == "responder" else "admin.toml"))
    which = "--all" if who == "all" else "acme"
    command = [os.environ["KEYFALL"], "reprotect", which, "--yes", "--config", config]

    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as job:
        try:
            require(any("Revoked" in line for line in job.stderr or ()), "it did not begin")
            job.send_signal(signal.SIGSTOP)
            lab.start("storage-3")
            require(within(60, lambda: lab.is_done("acme")), "the job did not end")
            lab.order("tenant", "delete", "acme", "--yes")
            require(lab.admin("tenant", "create", "acme")["created"], "the name is not free")
            job.send_signal(signal.SIGCONT)
            within(90, lambda: job.poll() is not None)
        finally:
            job.kill()
        said = job.communicate()[1]

    expect(job.returncode == 0, f"the key is destroyed, and the command says: {said}")


def test_a_refused_backup_is_not_registered(lab: Lab) -> None:
    lab.found()
    require(lab.api("/backup", {"place": "host:/one"}, ONCE).status == 200, "the first failed")

    second = lab.api("/backup", {"place": "host:/two"}, ONCE)

    require(second.status == 400, f"the second got {second.status}")
    expect("host:/two" not in lab.order("backup", "list"), "its place is listed")


def test_a_keys_use_outlasts_a_clean_stop_of_its_gateway(lab: Lab) -> None:
    """The gateway must have stopped within two seconds of the use."""
    bucket = with_new_key(acme(lab))

    def is_used() -> bool:
        keys = {key["access_key"]: key for key in lab.admin("access-key", "list", "acme")}
        return bool(keys[bucket.tenant.access_key]["last_used_at"])

    bucket.through("storage-2").must("PUT", "report", b"x")
    lab.dev("stop", "storage-2")
    lab.up()

    expect(within(8, is_used), "it is listed as never used")


def test_status_asks_for_a_needed_node_of_several_disks(lab: Lab) -> None:
    found_with(lab, "--disks=2")
    bucket = lab.bucket("acme").through("storage-3")
    lab.kill("storage-3")
    insist(lab, "node", "abandon", "storage-3", "--yes")

    lab.start("storage-3")

    require(within(40, lambda: b"evicted" in bucket.send("GET").body), "it does not run")
    expect(within(30, lambda: "too-few-nodes" in problems(lab)), "it is not named as needed")


def test_the_repeat_of_a_partly_done_reprotection_does_not_deny_it(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "busy", "free")
    lab.order("key", "revoke", "busy", "--yes")
    both = {"tenants": ["busy", "free"]}
    require(lab.api("/reprotect", both, ONCE).status == 409, "it was not refused in part")
    require(lab.attempt("reprotect", "busy", "--yes").returncode, "a second job began")

    repeat = lab.api("/reprotect", both, ONCE)

    expect(b"nothing was done" not in repeat.body, "it denies that it has revoked a key")
    expect(repeat.status == 400, f"it was overtaken, and got {repeat.status}")
    expect(rb"1 tenant(s), but not those of [\"busy\"]" in repeat.body, f"it says {repeat.body!r}")
    for tenant in both["tenants"]:
        expect(len(lab.admin("key", "list", tenant)) == 2, f"{tenant} got another key")
