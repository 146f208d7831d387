"""A backup's volume fills, and a job waits for it or for an admin."""

from __future__ import annotations

import json
import shutil

from cluster import run

from .lab import Lab
from .verdicts import expect, require, within


def test_a_job_waits_beside_a_full_backup_volume_until_an_admin_does_without(lab: Lab) -> None:
    lab.plan()
    volume = lab.scratch / "backups"
    volume.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", volume)
    key = lab.order("backup", "public-key", "--backup-key", lab.scratch / "backup.key").strip()
    with lab.config("key-1").open("a") as config:
        config.write(f'\n[backup]\ndir = "{volume}"\npublic_key = "{key}"\n')
    lab.up()
    lab.bucket("acme").store(10)

    def troubles() -> str:
        status = lab.admin("status")
        return json.dumps(status["problems"] + status["warnings"])

    require(within(60, lambda: "backup" not in troubles()), "the backup is not current")
    # The voter would free a draft's space afterwards.
    lab.dev("stop", "key-1")
    (volume / "foreign").write_bytes(bytes(shutil.disk_usage(volume).free))
    lab.dev("start", "key-1")

    lab.begin_job("acme")

    expect(within(60, lambda: "backup-needed" in troubles()), "status does not name the wait")
    expect(not lab.is_done("acme"), "the job has gone on")
    lab.order("sweep", "resume", "acme", "--without-backup")
    expect(within(60, lambda: lab.is_done("acme")), "the job still waits")
    expect(within(60, lambda: "No space left" in troubles()), "status does not give the cause")
    expect("holds a destroyed key" in troubles(), "status does not name the destroyed key")
    (volume / "foreign").unlink()
    expect(within(60, lambda: "backup" not in troubles()), "the backup does not catch up")
