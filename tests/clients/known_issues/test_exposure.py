"""The list of what a job exposed, and its certificate."""

from __future__ import annotations

import json
import re

from .lab import STORAGE, Lab
from .test_restores import start_in_format_3
from .verdicts import expect, open_bug, require, within


@open_bug("late-marks-differ-from-count")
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
    require(within(45, lambda: lab.admin("status")["format"] == 4), "the format did not rise")

    lines = [json.loads(line) for line in lab.order("exposure", "leaked", "--json").splitlines()]
    require(len(lines) == 1, f"the list is {lines}")
    expect(lines[0]["late"], "the certificate does not count it, and it has no mark")
