"""Records and evidence that are gone, or were never made."""

from __future__ import annotations

import json
import os
import shutil
import signal
import time
from datetime import UTC, datetime
from functools import partial

import pytest

from cluster import run

from .faults import WallClock, failing
from .lab import STORAGE, VOTERS, Lab
from .scenes import acme, insist, lines
from .test_exposure_evidence import segments
from .test_log_clocks import found_with_clock
from .test_procedures import back_up, restore
from .test_restores import restore_and_start
from .test_usage import HOUR, hours, sums
from .test_waiting_drains import set_free_inodes
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(400)

CERTIFICATES_KEPT = 100


def test_a_gap_covers_a_read_after_the_clocks_went_back_with_no_leader(lab: Lab) -> None:
    """The lease outlasts control's outage, and a held sync keeps the read's record in memory."""
    clock, step_s = WallClock(lab), -60
    hold = failing(lab, "sync", "*/access-log/*", "hold")
    both = {"LD_PRELOAD": f"{clock.env['LD_PRELOAD']} {hold.env['LD_PRELOAD']}"}
    lab.plan("lease=30s")
    lab.up(clock.env | hold.env | both)
    bucket = lab.bucket("acme")
    bucket.store(1)
    require(within(30, lambda: "PutObject" in str(lines(lab, "access-log", "acme"))), "no record")

    def logged() -> int:
        return sum(it.stat().st_size for it in (lab.data(STORAGE[0]) / "access-log").iterdir())

    hold.begin()
    before = logged()
    bucket.must("HEAD", "0")
    within(20, lambda: logged() > before)  # Unless an earlier batch is held already.
    gateway, *voters = [lab.process(name)["pid"] for name in (STORAGE[0], *VOTERS)]

    for voter in voters:
        os.kill(voter, signal.SIGKILL)
    clock.shift(step_s)
    time.sleep(2)
    read, read_at = bucket.must("GET", "0"), datetime.fromtimestamp(time.time() + step_s, UTC)
    os.kill(gateway, signal.SIGKILL)
    hold.end()

    for name in VOTERS:
        lab.attempt("dev", "start", name, "--no-wait", "--dir", lab.directory, env=clock.env)
    time.sleep(5 - step_s)  # A node that is back sooner gets a wider gap by another rule.
    lab.up(clock.env)
    log = lines(lab, "access-log", "acme", "--since", "2000-01-01T00:00Z")
    require(read.headers["x-amz-request-id"] not in str(log), "the record was stored")
    starts = [datetime.fromisoformat(line["gap"]["from"]) for line in log if "gap" in line]
    expect(min(starts) <= read_at, f"a read of {read_at} is in no gap: they begin at {starts}")


def test_a_backup_keeps_the_audit_that_one_admin_has_archived(lab: Lab) -> None:
    lab.plan()
    backups, archive = lab.scratch / "backups", lab.scratch / "archive"
    backups.mkdir()
    key = lab.admin("backup", "public-key", "--backup-key", str(lab.scratch / "key"))["public_key"]
    for name in VOTERS:
        with lab.config(name).open("a") as config:
            config.write(f'\n[backup]\ndir = "{backups}"\npublic_key = "{key}"\n')
    lab.up()
    lab.bucket("acme")

    def is_backed_up() -> bool:
        return lab.order("backup", "list").count("current") == len(VOTERS)

    require(within(60, is_backed_up), "there are no backups")

    lab.order("tenant", "quota", "acme", "--objects", "424242")
    lab.order("audit", "archive", archive, "--node", lab.config("key-1"), "--yes")
    chains = {it.name: it.read_bytes() for it in archive.glob("audit/*.chain")}
    require(b"424242" in b"".join(chains.values()), "the last order was not archived")
    shutil.rmtree(archive)

    def is_on_voters() -> bool:
        return any((lab.data(name) / "audit" / it).exists() for name in VOTERS for it in chains)

    require(within(60, lambda: not is_on_voters()), "the entries stay on the voters")
    lab.order("key", "rotate", "acme")  # Each backup is updated for the new key.
    require(within(60, is_backed_up), "the backups are not updated")
    for name in VOTERS:
        kept = {it.name: it.read_bytes() for it in (backups / name).glob("audit/*.chain")}
        expect(chains.items() <= kept.items(), f"the backup of {name} lacks entries")


def test_routine_jobs_displace_no_certificate_of_a_leak(lab: Lab) -> None:
    acme(lab)
    serial = lab.admin("reprotect", "acme", "--yes")["serial"]

    for _ in range(CERTIFICATES_KEPT):
        lab.order("key", "rekey", "acme", "--yes")

    kept = [certificate["serial"] for certificate in lab.admin("certificate", "list", "acme")]
    expect(serial in kept, "the leak's certificate and its exposure list are gone")


def report_a_stolen_storage_node(lab: Lab) -> None:
    acme(lab, 10, zones="abcd")
    lab.settle()
    lab.dev("stop", "storage-4")
    lab.attempt("incident", "open", "--storage-node", "storage-4", "--yes")
    require(within(90, lambda: lab.member("storage-4")["state"] == "evicted", 1), "no eviction")


def test_a_routine_job_lists_what_a_stolen_storage_node_had(lab: Lab) -> None:
    report_a_stolen_storage_node(lab)

    lab.order("key", "rekey", "acme", "--yes")

    listing = lab.attempt("exposure", "acme", "--serial", "1", "--json")
    expect(listing.returncode == 0 and len(listing.stdout.splitlines()) == 10, listing.stderr)
    folder = lab.scratch / "evidence"
    lab.order("evidence", "export", "acme", "--out", folder)
    lab.order("evidence", "verify", folder, "--ca", lab.directory / "ca.pem")
    assert len((folder / "acme/exposure-1.jsonl").read_text().splitlines()) == 10


@open_bug("no-backup-has-billing")
def test_a_closed_hour_outlasts_its_three_holders(lab: Lab) -> None:
    _, clock = found_with_clock(lab, [*STORAGE, *VOTERS])
    lab.dev("down")
    clock.shift(int(HOUR + HOUR / 4 - time.time() % HOUR))
    lab.up(clock.env)
    require(within(120, lambda: all(it["closed"] for it in hours(lab, "acme")[:-1]), 2), "open")
    billed, backup = sums(hours(lab, "acme")), back_up(lab, "backup")
    require(billed, "nothing was billed")
    lab.dev("down")

    for file in lab.directory.glob("nodes/storage-*/data/access-log/*"):
        file.unlink()
    restore(lab, backup, backup, backup)
    lab.up(clock.env)

    insist(lab, "tenant", "usage", "acme", "--since", "1d")
    expect(sums(hours(lab, "acme")) == billed, "the backup does not bring the figures back")


@open_bug("audit-is-lost-with-every-key-node")
def test_evidence_since_the_last_backup_outlasts_every_key_node(lab: Lab) -> None:
    acme(lab)
    backup = back_up(lab, "backup")
    lab.order("reprotect", "acme", "--yes")
    certificate = lab.admin("certificate", "show", "acme")
    entries = lab.audit("acme")

    restore_and_start(lab, backup)

    insist(lab, "audit", "list", "acme")
    kept = lab.audit("acme")
    lost = [entry for entry in entries if entry not in kept]
    shown = lab.attempt("certificate", "show", "acme", "--json")
    has_certificate = shown.returncode == 0 and json.loads(shown.stdout) == certificate
    expect(not lost and has_certificate, f"{has_certificate=}, and the audit lacks {lost}")


@open_bug("evictions-lose-access-log")
def test_a_record_of_the_access_log_outlasts_the_eviction_of_its_holders(lab: Lab) -> None:
    """The other nodes can make no files meanwhile, so no copy wins the race."""
    lab.plan(zones="abcabc")
    folders = {f"storage-{n}": lab.data(f"storage-{n}") / "access-log" for n in range(1, 7)}
    for folder in folders.values():
        run("mount", "--mkdir", "-t", "tmpfs", "tmpfs", folder)
    lab.up()
    earlier = segments(lab, "storage-1")
    lab.restart_with("storage-1", {})  # That begins a file for the record.
    lab.settle()
    request = lab.bucket("acme").must("PUT", "key").headers["x-amz-request-id"]

    def log() -> str:
        return lab.order("access-log", "acme", "--json")

    def holders() -> list[str]:
        return [name for name in folders if segments(lab, name) & files]

    require(within(30, lambda: request in log()), "the write has no record")
    gateway = str(lab.member("storage-1")["id"])
    files = {it for it in segments(lab, "storage-1") - earlier if it[0] == gateway}
    require(within(30, lambda: len(holders()) == 3), f"the record is on {holders()}")
    leaving = holders()
    others = [folder for name, folder in folders.items() if name not in leaving]
    for folder in others:
        set_free_inodes(folder, 0)

    for name in leaving:
        insist(lab, "node", "evict", name, "--yes")
    for name in leaving:
        require(within(120, partial(is_evicted, lab, name), 1), f"{name} is not evicted")
        lab.kill(name)
    for folder in others:
        set_free_inodes(folder, 1000)

    insist(lab, "access-log", "acme")
    listed = log()
    expect(request in listed, f"the log has only {listed}", sign='"gap"' in listed)


def is_evicted(lab: Lab, name: str) -> bool:
    return bool(lab.member(name)["state"] == "evicted")
