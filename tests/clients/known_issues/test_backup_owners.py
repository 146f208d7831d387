"""A backup by hand, as another user than the node's."""

from __future__ import annotations

import os

from .lab import Lab
from .verdicts import expect

NOBODY, ANOTHER_USER = 65534, 1000


def test_root_writes_no_backup_in_the_folder_of_a_node_that_is_not_root(lab: Lab) -> None:
    """The node could no longer update it."""
    lab.found()
    folder = lab.scratch / "backup"
    folder.mkdir()
    os.chown(folder, NOBODY, NOBODY)
    options = ["--node", str(lab.config("key-1")), "--backup-key", str(lab.scratch / "backup.key")]
    os.chown(lab.data("key-1"), NOBODY, NOBODY)

    for place in (folder, folder / "new"):
        refused = lab.attempt("backup", "create", place, *options)

        expect(not any(folder.iterdir()), f"root has written in {place}")
        expect(refused.returncode == 1 and "as that user" in refused.stderr, refused.stderr)
    os.chown(folder, ANOTHER_USER, ANOTHER_USER)
    assert lab.attempt("backup", "create", folder, *options).returncode == 0
