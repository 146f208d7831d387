"""A node's own data directory, moved to a deeper folder of its disk."""

from __future__ import annotations

import shutil

import pytest

from .lab import Lab
from .scenes import acme
from .verdicts import expect, within


@pytest.mark.time_limit(300)
def test_a_moved_folder_is_no_bare_mount_point_after_a_disks_replacement(lab: Lab) -> None:
    acme(lab, 1)
    data, deeper = lab.data("storage-1"), lab.home("storage-1") / "all/data"
    lab.dev("stop", "storage-1")
    shutil.rmtree(data)
    lab.up()
    lab.dev("stop", "storage-1")
    deeper.parent.mkdir()
    data.symlink_to(data.rename(deeper))

    lab.up()

    is_marked = within(5, lambda: "mount-missing" in str(lab.admin("status")))
    expect(not is_marked, "its own, full directory is taken for a bare mount point")
