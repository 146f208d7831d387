"""What earlier releases left behind."""

from __future__ import annotations

import json
import shutil

import pytest

from cluster import run

from .lab import STORAGE, VOTERS, Lab
from .scenes import insist
from .stored import FOURTH_VOTER, unpack_and_renew, unpack_left_by
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(180)


@open_bug("webhook-repeat-is-refused-in-upgrade")
def test_the_repeat_of_a_webhook_order_that_the_earlier_release_took_shows_its_secret(
    lab: Lab,
) -> None:
    """That release gave `answer.json` both to the order and to a repeat."""
    unpack_left_by(lab, "0.2.0", "webhook")
    lab.up()
    first = json.loads((lab.directory / "answer.json").read_text())
    answers = []

    def is_answered() -> bool:
        answers.append(lab.api("/webhook", {"url": first["url"]}, {"Idempotency-Key": "first"}))
        return answers[-1].status != 503

    require(within(30, is_answered), "control does not answer")

    shown = json.loads(answers[-1].body)
    expect(shown == first, f"the repeat gets {shown}", sign=b"a later order" in answers[-1].body)


@open_bug("far-date-fails-exposure-hash")
def test_a_list_with_a_date_in_9999_matches_a_certificate_of_the_earlier_release(lab: Lab) -> None:
    """That release imported one version of 9999-12-31, and ran a job."""
    unpack_left_by(lab, "0.2.0", "far-date")
    lab.up()
    require(within(60, lambda: '"far"' in lab.attempt("exposure", "acme").stdout), "no list")

    listing = lab.attempt("exposure", "acme")

    expect(listing.returncode == 0, listing.stderr, sign="hashed" in listing.stderr)


def test_inspect_refuses_the_bare_mount_point_of_segments_of_format_4(lab: Lab) -> None:
    unpack_and_renew(lab, 4)
    data = lab.data("storage-1")
    require(lab.admin("inspect", str(data)), "it has no copies")
    (data / "segments").rename(lab.scratch / "volume")
    (data / "segments").mkdir()

    done = lab.attempt("inspect", data, "--json")

    expect(done.returncode, f"it exits 0, and prints {done.stdout}")


@open_bug("strangers-volume-at-the-upgrade")
def test_a_key_node_takes_its_own_keys_though_two_crashes_left_their_stamps_unnoted(
    lab: Lab,
) -> None:
    unpack_and_renew(lab, 4)
    # A note has only a counter, and this one is two behind the stamp of key-2.
    shutil.copy(lab.data("key-3") / "keys.stamp", lab.data("key-2"))

    for name in ("key-1", "key-2", "key-3", "key-4"):
        lab.attempt("dev", "start", name, "--no-wait", "--dir", lab.directory)

    def is_refused() -> bool:
        return "the same root key has stamped" in lab.log("key-2")

    require(within(60, lambda: is_refused() or lab.has_started("key-2")), "it does not start")
    expect(not is_refused(), "it refuses its own volume")


@open_bug("swapped-keys-folder-is-certified-erased")
def test_a_certificate_lists_keys_that_were_swapped_and_refilled_before_format_4(lab: Lab) -> None:
    unpack_and_renew(lab, 3)
    keys = lab.data("key-2") / "keys"
    # A refill writes files of the same names, under the same root key.
    run("cp", "-a", keys.rename(lab.scratch / "volume"), keys)
    lab.up()

    insist(lab, "sweep", "resume", "paused")
    lab.order("key", "destroy", "paused", "--wait", "--yes")

    insist(lab, "certificate", "show", "paused")
    disks = lab.admin("certificate", "show", "paused")["disks_outstanding"]
    expect(any(it["node"] == "key-2" for it in disks), "the volume with the key is not listed")


def test_a_migration_from_format_5_ends_once_its_dead_key_voter_is_abandoned(lab: Lab) -> None:
    """The stored cluster has no restart proofs, so its voters start as after a power cut."""
    unpack_and_renew(lab, 5)
    for name in (*VOTERS, *STORAGE):
        lab.dev("start", name, "--no-wait")

    insist(lab, "node", "abandon", FOURTH_VOTER, "--yes")

    assert within(60, lambda: all(map(lab.is_ready, (*VOTERS, *STORAGE))))
    assert lab.admin("status")["format"] > 6
    lab.bucket("acme").store(1)
