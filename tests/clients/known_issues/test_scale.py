"""Many versions or tenants, at the least size that shows each bug."""

from __future__ import annotations

import re
import shutil
from contextlib import closing
from pathlib import Path

from cluster import MIB

from .lab import STORAGE, Lab
from .verdicts import expect, open_bug, require, within


@open_bug("rotations-fill-memory")
def test_a_voters_memory_grows_in_step_with_key_versions(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", *(f"tenant-{n}" for n in range(10)))
    status = Path(f"/proc/{lab.process('key-1')['pid']}/status")

    def resident_mib() -> int:
        return int(re.findall(r"RssAnon:\s*(\d+)", status.read_text())[0]) // 1024

    before = resident_mib()
    with closing(lab.connect("key-1")) as connection:
        for _ in range(900):
            answer = lab.api("/rotate", {"tenants": "all"}, through=connection)
            require(answer.status == 200, "a rotation was refused")

    # The manual's 180,000 versions in 1 GiB make 51 MiB for these.
    grown = resident_mib() - before
    expect(grown < 2 * 51, f"9,000 key versions took {grown} MiB")


@open_bug("view-outgrows-frame")
def test_a_node_starts_with_a_view_of_over_32_mib(lab: Lab) -> None:
    """That takes 165,000 tenants and too much memory, so enormous names of zones stand for them."""
    lab.found()
    for name in (*STORAGE, "key-3"):  # Each that runs would hold many copies of the view.
        lab.dev("stop", name)
    for number in range(11):
        name = f"wide-{number}"
        host = f"{name}=127.0.0.1"
        lab.order("node", "add", host, "--role", "key-learner", "--dir", lab.directory)
        config, zone = lab.config(name), f'zone = "{"z" * 3 * MIB}"'
        config.write_text(re.sub(r"(?m)^zone = .*", zone, config.read_text()))
        with lab.serving(config):
            joined = within(20, lambda: lab.admin("status")["key_nodes"] == 4 + number)  # noqa: B023
            require(joined, f"{name} did not join")
        shutil.rmtree(lab.data(name))
    (lab.home("storage-3") / "keyfall.log").unlink()

    lab.start("storage-3")

    started = within(20, lambda: lab.has_started("storage-3"))
    expect(started, "the node never gets the view", sign=lab.admin("status")["leader"])
