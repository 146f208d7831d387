"""What earlier releases left behind, and what a cluster lacks until its upgrade has ended."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from cluster import run

from .faults import drop_packets
from .lab import Lab
from .scenes import insist
from .stored import run_in_format, unpack_and_renew
from .test_log_floods import expect_a_record_to_outlast
from .verdicts import expect, open_bug, require, within

pytestmark = pytest.mark.time_limit(180)


def start_after_0_2_0(lab: Lab, fixture: str) -> None:
    """Each fixture is a new cluster in which that release did only what its test describes."""
    archive = Path(__file__).with_name("fixtures") / f"{fixture}-of-0.2.0.tar.xz"
    lab.directory.mkdir()
    run("tar", "xf", archive, "-C", lab.directory)
    lab.order("pki", "renew", "--dir", lab.directory)
    lab.up()


@open_bug("webhook-repeat-is-refused-in-upgrade")
def test_the_repeat_of_a_webhook_order_that_the_earlier_release_took_shows_its_secret(
    lab: Lab,
) -> None:
    """That release gave `answer.json` both to the order and to a repeat."""
    start_after_0_2_0(lab, "webhook")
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
    start_after_0_2_0(lab, "far-date")
    require(within(60, lambda: '"far"' in lab.attempt("exposure", "acme").stdout), "no list")

    listing = lab.attempt("exposure", "acme")

    expect(listing.returncode == 0, listing.stderr, sign="hashed" in listing.stderr)


@open_bug("inspect-calls-unreadable-disk-empty")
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
    lab.order("migrate", "--dir", lab.directory)
    lab.up()

    insist(lab, "sweep", "resume", "paused")
    lab.order("key", "destroy", "paused", "--wait", "--yes")

    insist(lab, "certificate", "show", "paused")
    disks = lab.admin("certificate", "show", "paused")["disks_outstanding"]
    expect(any(it["node"] == "key-2" for it in disks), "the volume with the key is not listed")


@open_bug("flood-displaces-access-log", strict=False)
@pytest.mark.time_limit(300)
def test_refused_requests_do_not_push_a_tenants_records_out_of_the_log_in_format_5(
    lab: Lab,
) -> None:
    """A slow machine may not send enough of them."""
    run_in_format(lab, 5)
    bucket = lab.bucket("acme")
    require(within(30, lambda: bucket.store(1)), "the write fails")

    expect_a_record_to_outlast(lab, replace(bucket.tenant, secret_key="wrong"), signs=True)


@open_bug("cut-off-node-refuses-new-key", strict=False)
def test_a_node_that_is_cut_off_does_not_deny_that_the_upgrade_has_ended(lab: Lab) -> None:
    """On a slow machine its lease ends first."""
    run_in_format(lab, 4)
    tenant, group = lab.bucket("acme").tenant, 5000
    port = lab.member("storage-1")["address"].rpartition(":")[2]
    lab.dev("stop", "storage-1")
    command = [os.environ["KEYFALL"], "dev", "start", "storage-1", "--dir", str(lab.directory)]
    subprocess.run(command, group=group, check=True)
    s3 = tenant.client(config=Config(retries={"total_max_attempts": 1}))
    # The node must have the access key's secret before it is cut off.
    require(within(30, s3.list_buckets), "it does not serve")
    drop_packets(f"tcp dport {port}")
    drop_packets(f"meta skgid {group} tcp sport != {tenant.url.rpartition(':')[2]}")

    lab.dev("start", "key-4", "--no-wait")
    require(within(60, lambda: lab.admin("status")["format"] > 4), "the format did not rise")

    rule: Any = {"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}
    try:
        s3.put_bucket_cors(Bucket="data", CORSConfiguration={"CORSRules": [rule]})
    except (BotoCoreError, ClientError) as error:
        expect("upgrade is finished" not in str(error), "it says that the upgrade goes on")
