"""The list of what a job exposed, and its certificate."""

from __future__ import annotations

import json
import re
from pathlib import Path

from cluster import run

from .lab import STORAGE, VOTERS, Lab
from .verdicts import expect, require, within

FIXTURES = Path(__file__).parents[3] / "crates/app/keyfall/tests/fixtures"
FOURTH_VOTER = "key-4"


def start_in_format_3(lab: Lab) -> None:
    lab.directory.mkdir()
    run("tar", "xf", FIXTURES / "format-3.tar.xz", "-C", lab.directory)
    lab.order("pki", "renew", "--dir", lab.directory)
    for name in (*VOTERS, FOURTH_VOTER, *STORAGE[:2]):  # The third node holds the format back.
        lab.dev("start", name, "--no-wait")
    require(within(30, lambda: lab.is_ready("storage-1")), "the stored cluster does not serve")


def test_an_upload_that_ends_after_its_job_and_before_format_4_is_late(lab: Lab) -> None:
    start_in_format_3(lab)
    # No later leader has heard which release this one runs, so it holds the format back.
    leader = lab.admin("status")["leader"]
    lab.kill(leader)
    lab.dev("start", STORAGE[2], "--no-wait")
    require(within(45, lambda: all(map(lab.is_ready, STORAGE))), "the cluster does not serve")
    bucket = lab.bucket("leaked")
    upload = re.findall("<UploadId>(.*?)<", bucket.must("POST", "big?uploads").body.decode())[0]
    etag = bucket.must("PUT", f"big?partNumber=1&uploadId={upload}", bytes(9000)).headers["etag"]
    lab.order("reprotect", "leaked", "--yes")
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    parts = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"
    bucket.must("POST", f"big?uploadId={upload}", parts.encode())
    require(lab.admin("status")["format"] == 3, "the format has risen")

    lab.dev("start", leader, "--no-wait")
    require(within(45, lambda: lab.admin("status")["format"] == 5), "the format did not rise")

    lines = [json.loads(line) for line in lab.order("exposure", "leaked", "--json").splitlines()]
    require(len(lines) == 1, f"the list is {lines}")
    expect(lines[0]["late"], "the certificate does not count it, and it has no mark")
