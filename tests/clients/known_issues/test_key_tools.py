"""The operator's commands for tokens, root keys and every tenant at once."""

from __future__ import annotations

import os
import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor

from cluster import run

from .lab import Lab
from .scenes import acme
from .verdicts import require, within


def restart_with_a_read_only_root_key(lab: Lab, name: str) -> None:
    lab.dev("stop", name)
    (lab.home(name) / "root.key").chmod(0o400)
    heeding_modes = ("setpriv", "--bounding-set=-dac_override", os.environ["KEYFALL"])
    run(*heeding_modes, "dev", "start", name, "--dir", lab.directory)
    lab.settle()


def test_a_rotation_that_fails_elsewhere_still_names_an_unerased_root_key(lab: Lab) -> None:
    acme(lab)
    restart_with_a_read_only_root_key(lab, "key-1")
    lab.dev("stop", "key-3")

    said = lab.attempt("root-key", "rotate").stderr

    assert "key-3" in said
    assert "key-1 is replaced but NOT ERASED" in said


def test_a_root_key_that_a_leaver_cannot_erase_keeps_its_name(lab: Lab) -> None:
    lab.found(voters=5)
    restart_with_a_read_only_root_key(lab, "key-5")

    lab.order("node", "evict", "key-5", "--yes")

    require(within(60, lambda: "cannot erase the root key" in lab.log("key-5")), "it did not try")
    assert [file.name for file in lab.home("key-5").glob("root.key*")] == ["root.key"]


def test_a_viewers_config_borrows_no_token_from_the_folder(lab: Lab) -> None:
    lab.found()
    lab.order("admin-token", "add", "vera", "--role", "viewer", "--dir", lab.directory)

    as_vera = ("--dir", lab.directory, "--config", lab.directory / "admin-vera.toml")
    assert lab.attempt("admin-token", "add", "erik", *as_vera).returncode == 1
    assert not (lab.directory / "admin-erik.toml").exists()


def test_no_admin_config_in_the_folder_keeps_a_key_nodes_earlier_address(lab: Lab) -> None:
    lab.found()
    lab.order("admin-token", "add", "erin", "--dir", lab.directory)
    lab.dev("stop", "key-1")

    lab.order("node", "move", "key-1", "127.0.9.9", "--dir", lab.directory)

    own, hers = (
        tomllib.loads((lab.directory / name).read_text())["endpoints"]
        for name in ("admin.toml", "admin-erin.toml")
    )
    assert hers == own
    assert "127.0.9.9" in str(own)


def test_a_repeated_order_for_all_replaces_the_credential_key_once(lab: Lab) -> None:
    acme(lab)

    def replacements_after(key: str) -> int:
        answer = lab.api("/revoke", {"tenants": "all"}, {"Idempotency-Key": key})
        assert answer.status == 200, answer
        return sum(entry["action"] == "replace-credential-key" for entry in lab.audit())

    for key in ("first", "first", "first", "second"):
        replacements_after(key)
    # Entries are recorded in order, so this order's shows that none is still to come.
    lab.order("sweep", "pause", "acme")
    require(within(30, lambda: "sweep-pause" in str(lab.audit())), "it is not audited")
    assert replacements_after("second") == 2


def test_an_order_for_all_passes_over_tenants_that_are_deleted_meanwhile(lab: Lab) -> None:
    acme(lab)
    doomed = [f"doomed-{nth}" for nth in range(24)]
    lab.order("tenant", "create", *doomed)

    with ThreadPoolExecutor(4) as pool:
        deletions = [pool.submit(lab.attempt, "tenant", "delete", it, "--yes") for it in doomed]
        answers = [lab.api("/rotate", {"tenants": "all"})]
        while not all(deletion.done() for deletion in deletions) and len(answers) < 150:
            answers.append(lab.api("/rotate", {"tenants": "all"}))

    assert not [answer for answer in answers if b"is being deleted" in answer.body]
    assert any(answer.status == 200 for answer in answers)
    assert any(deletion.result().returncode == 0 for deletion in deletions)


def test_migrate_does_not_take_a_bare_mount_point_for_current_data(lab: Lab) -> None:
    lab.plan()
    shutil.rmtree(lab.data("storage-1"), ignore_errors=True)
    lab.data("storage-1").mkdir()

    done = lab.attempt("migrate", "--node", lab.config("storage-1"))

    assert (done.returncode, "disks mounted" in done.stderr) == (1, True)
