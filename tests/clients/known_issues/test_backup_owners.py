"""A backup by hand, as another user than the node's."""

from __future__ import annotations

import os

from .lab import Lab
from .verdicts import expect

NOBODY = 65534


def test_root_writes_no_backup_in_the_folder_of_a_node_that_is_not_root(lab: Lab) -> None:
    """The node could no longer update it."""
    lab.found()
    folder = lab.scratch / "backup"
    folder.mkdir()
    os.chown(folder, NOBODY, NOBODY)
    places = [folder, "--node", lab.config("key-1"), "--backup-key", lab.scratch / "backup.key"]
    os.chown(lab.data("key-1"), NOBODY, NOBODY)

    refused = lab.attempt("backup", "create", *map(str, places))

    expect(not any(folder.iterdir()), "root has written in the node's folder")
    expect(refused.returncode == 1 and "as that user" in refused.stderr, refused.stderr)
    os.chown(lab.data("key-1"), 0, 0)
    assert lab.attempt("backup", "create", *map(str, places)).returncode == 0
