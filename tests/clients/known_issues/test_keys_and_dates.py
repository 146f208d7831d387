"""Restores, destructions, dates and signatures."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import pytest

from cluster import run
from raw import Answer

from .faults import WallClock
from .lab import STORAGE, VOTERS, Bucket, Lab
from .stored import FOURTH_VOTER, unpack_format
from .test_procedures import back_up, restore
from .verdicts import expect, open_bug, require, within

OUTAGE_S = 40
RETRIES_END_S = 20
BOOT_ID = "/proc/sys/kernel/random/boot_id"


def first_version(lab: Lab) -> str:
    return str(lab.admin("key", "list", "acme")[0]["state"])


def await_proof(lab: Lab) -> None:
    require(within(30, lambda: lab.admin("status", "acme")["phase"] == "proven"), "no proof")


def begin(lab: Lab, *arguments: str) -> subprocess.Popen[bytes]:
    command = [os.environ["KEYFALL"], *arguments, "--config", str(lab.directory / "admin.toml")]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE)


def soon(ahead_s: int = 0) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + ahead_s + 4))


def sign_ahead(monkeypatch: pytest.MonkeyPatch, seconds: int) -> None:
    """As an SDK does once it has taken up the server's time."""
    ahead = timedelta(seconds=seconds)
    monkeypatch.setattr("botocore.auth.get_current_datetime", lambda: datetime.now(UTC) + ahead)


def have_an_outage(lab: Lab) -> None:
    lab.dev("down")
    time.sleep(OUTAGE_S)
    lab.up()


def test_a_lost_active_key_makes_no_storage_node_sick(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(20)
    lab.settle()
    backup = back_up(lab, "backup")
    lab.order("sweep", "pause", "acme")
    lab.begin_job("acme")
    restore(lab, backup, backup, backup)
    lab.dev("up")

    require(within(30, lambda: lab.order("sweep", "resume", "acme")), "orders are still refused")

    is_sick = within(40, lambda: all("sweep" in lab.member(n)["troubles"] for n in STORAGE))
    expect(not is_sick, f"no disk is at fault, yet: {lab.admin('status')['problems']}")


def test_requests_under_a_lost_key_fail_at_once_until_a_rotation(lab: Lab) -> None:
    lab.found()
    bucket = lab.bucket("acme")
    bucket.store(1, prefix="old-")
    backup = back_up(lab, "backup")
    lab.order("key", "rotate", "acme")
    lab.dev("down")  # So no node still has a pooled key of the old version.
    lab.up()
    bucket.store(1, prefix="lost-")
    restore(lab, backup, backup, backup)
    lab.dev("up")
    require(within(30, lambda: "key-lost" in str(lab.admin("status"))), "no key is lost")
    require(within(30, lambda: bucket.send("GET", "old-0").status == 200), "nothing is served")
    require(within(30, lambda: lab.order("sweep", "pause", "acme")), "orders are still refused")

    for request in [("GET", "lost-0", b""), ("PUT", "new", bytes(9000))]:
        began = time.monotonic()
        answer = bucket.send(*request)
        took = time.monotonic() - began
        is_told = answer.status == 503 and b"is lost" in answer.body
        expect(is_told and took < RETRIES_END_S, f"after {took:.0f} s: {answer.body!r}")

    lab.order("key", "rotate", "acme")
    expect(within(10, lambda: bucket.store(1)), "the new key takes no writes")


def test_a_keys_only_use_is_noted_though_control_was_away(lab: Lab) -> None:
    lab.found("lease=30s")
    nightly = Bucket(lab, lab.bucket("acme").tenant.with_new_key())
    voters = [lab.process(name)["pid"] for name in VOTERS]

    def last_use() -> object:
        return lab.admin("access-key", "list", "acme")[1]["last_used_at"]

    time.sleep(3)  # The first key's use has been reported, so the next report is 2 s after its use.
    nightly.must("HEAD")
    for pid in voters:
        os.kill(pid, signal.SIGKILL)
    time.sleep(20)  # Longer than a call to control is repeated.
    lab.up()

    expect(within(20, last_use), "the key is listed as never used")


def expect_a_retention_to_end_on_time(lab: Lab) -> None:
    bucket = lab.bucket("acme", locked=True)
    lock = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": soon()}

    version = bucket.must("PUT", "x", b"x", lock).headers["x-amz-version-id"]

    def delete() -> Answer:
        return bucket.send("DELETE", f"x?versionId={version}")

    ended = within(OUTAGE_S / 2, lambda: delete().status == 204)
    last = delete()
    is_late = last.status == 503 and b"Try again in" in last.body
    expect(ended, "it still binds 16 s after its date", sign=is_late)


def test_an_earlier_outage_does_not_lengthen_a_retention(lab: Lab) -> None:
    lab.found()
    have_an_outage(lab)

    expect_a_retention_to_end_on_time(lab)


@contextmanager
def after_a_reboot(lab: Lab) -> Iterator[None]:
    lab.dev("down")
    # Among this test's own mounts, so only its nodes see another boot.
    (lab.scratch / "boot_id").write_text(f"{uuid.uuid4()}\n")
    run("mount", "--bind", lab.scratch / "boot_id", BOOT_ID)
    try:
        yield
    finally:
        run("umount", "--lazy", BOOT_ID)


def test_an_outage_is_measured_before_and_after_a_reboot_of_every_machine(lab: Lab) -> None:
    lab.found()
    for name in VOTERS:
        lab.dev("stop", name)
    time.sleep(OUTAGE_S)
    for name in STORAGE:  # A clean stop would wait for control.
        lab.kill(name)
    with after_a_reboot(lab):
        lab.dev("start", STORAGE[0], "--no-wait")
        time.sleep(OUTAGE_S)
        lab.up()
        expect_a_retention_to_end_on_time(lab)


@open_bug("earlier-outage-delays-dates")
def test_an_earlier_reboot_of_every_machine_does_not_lengthen_a_retention(lab: Lab) -> None:
    lab.found()
    with after_a_reboot(lab):
        time.sleep(OUTAGE_S)
        lab.up()
        expect_a_retention_to_end_on_time(lab)


def retain(bucket: Bucket, until: str, hold: str = "OFF") -> Callable[[], Answer]:
    """Stores a locked version. The result tries to delete it."""
    lock = {"mode": "COMPLIANCE", "retain-until-date": until, "legal-hold": hold}
    headers = {f"x-amz-object-lock-{name}": value for name, value in lock.items()}
    version = bucket.must("PUT", "x", b"x", headers).headers["x-amz-version-id"]
    return lambda: bucket.send("DELETE", f"x?versionId={version}")


def unmeasured_s(lab: Lab) -> int:
    connection = lab.connect("key-1")
    connection.request("GET", "/metrics")
    return int(re.findall(rb"unmeasured_seconds (\d+)", connection.getresponse().read())[0])


def wait_in(answer: Answer) -> int:
    said = re.findall(rb"Try again in (\d+) s", answer.body)
    expect(answer.status == 503 and said, f"after its date: {answer.status} {answer.body!r}")
    return int(said[0])


@pytest.mark.parametrize("boots_behind", [False, True])
def test_a_retention_that_an_outage_made_late_costs_a_wait_and_no_denial(
    lab: Lab, boots_behind: bool
) -> None:
    clock = WallClock(lab)
    lab.found()
    bucket = lab.bucket("acme", locked=True)
    earlier = retain(bucket, soon(OUTAGE_S))
    with after_a_reboot(lab):
        time.sleep(OUTAGE_S)
        clock.shift(-OUTAGE_S if boots_behind else 0)
        lab.up(clock.env)
        clock.shift(0)
        time.sleep(3)
        later, held = retain(bucket, soon()), retain(bucket, soon(), hold="ON")
        running = retain(bucket, soon(600))
        time.sleep(5)

        expect((held().status, running().status) == (403, 403), "a sure refusal is put off")
        waits = [wait_in(later())]
        if (answer := earlier()).status != 204:
            waits.append(wait_in(answer))
        expect(max(waits) < 2 * OUTAGE_S, f"the waits are {waits}")
        time.sleep(max(waits) + 1)
        expect((earlier().status, later().status) == (204, 204), "it outlasts the wait")


def test_clocks_that_jump_at_a_reboot_of_every_machine_do_not_pass_for_an_outage(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The nodes see just what they would after an outage as long as the jump."""
    clock, jump_s = WallClock(lab), 600
    lab.found()
    with after_a_reboot(lab):
        clock.shift(jump_s)
        lab.up(clock.env)
        sign_ahead(monkeypatch, jump_s)

        delete = retain(lab.bucket("acme", locked=True), soon(jump_s))

        expect(not within(15, lambda: delete().status == 204), "it ended ten minutes early")
        expect(wait_in(delete()) > jump_s - 60, "the wait is too short")
        expect(abs(unmeasured_s(lab) - jump_s) < 60, "the metric misses the jump")


@pytest.mark.parametrize("restarts", [True, False])
def test_a_founding_under_clocks_that_were_behind_costs_no_denial(lab: Lab, restarts: bool) -> None:
    clock = WallClock(lab)
    lab.plan()
    clock.shift(-OUTAGE_S)
    lab.up(clock.env)
    clock.shift(0)
    time.sleep(3)
    for name in STORAGE if restarts else ():
        lab.dev("stop", name)
        lab.up()
    delete = retain(lab.bucket("acme", locked=True), soon())
    time.sleep(5)

    wait_in(delete())


def test_an_earlier_outage_does_not_delay_a_destruction(lab: Lab) -> None:
    lab.found()
    have_an_outage(lab)
    lab.order("tenant", "create", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    await_proof(lab)

    require(lab.api("/tenants/acme/destroy", {"when": soon()}).status == 200, "it was refused")

    destroyed = within(OUTAGE_S / 2, lambda: first_version(lab) == "destroyed")
    expect(destroyed, "the key is still there 16 s after its time")


@open_bug("old-format-restore-delays-dates")
def test_a_restore_from_before_format_4_does_not_delay_a_destruction(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The stored cluster ran on for 37 s after this backup."""
    clock, backup = WallClock(lab), lab.directory / "stale-backup"
    unpack_format(lab, 3)
    stopped_at = (lab.data("key-1") / "member").stat().st_mtime
    for name, value in clock.env.items():
        monkeypatch.setenv(name, value)
    # For the nodes and the commands, the stored cluster has only just stopped.
    shift_s = round(stopped_at - time.time())
    clock.shift(shift_s)
    lab.order("migrate", "--dir", lab.directory)
    for name in (*VOTERS, FOURTH_VOTER):
        shutil.rmtree(lab.data(name))
        node = ("--node", lab.config(name), "--backup-key", backup.with_suffix(".key"))
        lab.order("backup", "restore", backup, "--control", *node)
    for name in (*VOTERS, FOURTH_VOTER, *STORAGE):
        lab.dev("start", name, "--no-wait")
    require(within(30, lambda: lab.order("access-key", "confirm", "--yes")), "no confirmation")
    require(within(20, lambda: lab.order("tenant", "create", "late")), "orders are refused")
    lab.order("key", "revoke", "late", "--yes")
    require(within(30, lambda: lab.admin("status", "late")["phase"] == "proven"), "no proof")

    lab.order("key", "destroy", "late", "--at", soon(shift_s), "--yes")

    destroyed = within(20, lambda: lab.admin("key", "list", "late")[0]["state"] == "destroyed")
    expect(destroyed, "the key is still there 16 s after its time")


def test_a_date_binds_though_every_clock_is_ahead_and_a_delay_is_only_a_delay(lab: Lab) -> None:
    clock, month_s = WallClock(lab), 30 * 86400
    lab.plan()
    lab.up(clock.env)
    lab.order("tenant", "create", "acme")
    lab.order("key", "revoke", "acme", "--yes")
    await_proof(lab)
    clock.shift(month_s)
    time.sleep(2)

    def destroy(*when: str) -> None:
        done = lab.attempt("key", "destroy", "acme", *when, "--yes", env=clock.env)
        require(done.returncode == 0, done.stderr)

    def is_destroyed() -> bool:
        return first_version(lab) == "destroyed"

    destroy("--at", soon(month_s))
    expect(not within(15, is_destroyed), "the key went a month before its date")
    destroy("--after", "2s")
    expect(within(30, is_destroyed), "the key outlasted its delay")


def test_an_outage_is_remembered_though_control_returns_with_clocks_behind(lab: Lab) -> None:
    clock = WallClock(lab)
    lab.found()
    lab.dev("down")
    time.sleep(OUTAGE_S)
    clock.shift(-600)
    lab.up(clock.env)
    time.sleep(3)
    clock.shift(0)
    time.sleep(5)

    expect_a_retention_to_end_on_time(lab)


def test_a_running_prune_gives_way_to_an_order_that_puts_its_destruction_off(lab: Lab) -> None:
    lab.found("lease=10s")
    lab.order("tenant", "create", "acme")
    lab.order("key", "rotate", "acme")
    require(within(20, lambda: json.loads(lab.api("/unused-keys").body)), "no version is unused")
    # The revocation waits for a dead node's lease, which holds the moment open.
    silent = "key-2" if lab.admin("status")["leader"] == "key-3" else "key-3"
    lab.kill(silent)

    with begin(lab, "key", "prune", "acme", "--yes") as prune:
        require(within(10, lambda: first_version(lab) == "revoked"), "nothing was revoked")
        ordered = lab.admin("key", "destroy", "acme", "--after", "7d", "--yes")[0]["destroy_at"]
        require(prune.poll() is None, "the prune had already ended")
        prune.communicate()

    stands = lab.admin("key", "list", "acme")[0]["destroy_at"]
    expect(stands == ordered, f"it was put off until {ordered}, and is now due at {stands}")


@pytest.mark.parametrize(
    "is_attested", [True, pytest.param(False, marks=open_bug("evicted-voters-sign"))]
)
def test_voters_that_were_evicted_while_down_cannot_sign_a_certificate(
    lab: Lab, is_attested: bool
) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    lab.order("reprotect", "acme", "--yes")
    contents = lab.admin("certificate", "show", "acme")

    def retire(name: str) -> None:
        def is_settled() -> bool:
            return all(n["settled"] for n in lab.admin("node", "list") if n["state"] == "member")

        lab.dev("add", "--role", "key")
        require(within(30, is_settled), "the new voter did not settle")
        lab.kill(name)
        require(within(30, lambda: lab.order("node", "evict", name, "--wait", "--yes")), "refused")

    def signature(name: str) -> dict[str, str]:
        identity, value = lab.home(name) / "identity/node.pem", lab.scratch / "signature"
        run("openssl", "dgst", "-sha256", "-sign", identity, "-out", value, message)
        certificate = run("openssl", "x509", "-in", identity)
        return {"certificate": certificate, "value": value.read_bytes().hex()}

    for name in VOTERS[1:]:
        retire(name)
    del contents["signature"]
    contents["tenant"] = "another"
    message, made_up = lab.scratch / "message", lab.scratch / "made-up.json"
    text = json.dumps(contents, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    message.write_text(f"keyfall signature v1\0keyfall certificate of destruction\n{text}")
    contents["signature"] = {**signature("key-2"), "cosignatures": [signature("key-3")]}
    made_up.write_text(json.dumps(contents))
    shutil.copy(lab.directory / "ca.pem", lab.scratch)
    ca = (lab.directory if is_attested else lab.scratch) / "ca.pem"

    done = lab.attempt("certificate", "verify", made_up, "--ca", ca)

    expect(done.returncode != 0, "a made-up certificate verifies")
