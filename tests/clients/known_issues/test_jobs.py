"""How long jobs take, and what they report."""

from __future__ import annotations

import time

from .lab import Lab, in_parallel
from .verdicts import expect, open_bug, require, within


@open_bug("tenant-list-shows-nothing-left")
def test_tenant_list_shows_no_untouched_job_as_having_nothing_left(lab: Lab) -> None:
    lab.found()
    in_parallel(lambda n: lab.bucket(f"tenant-{n}").store(1), range(40))
    lab.order("sweep", "pause", "--all")
    lab.order("key", "revoke", "--all", "--yes")

    def with_nothing_left() -> int:
        rows = lab.admin("tenant", "list")
        return sum(not row["bytes_left"] and not row["nodes_unknown"] for row in rows)

    is_right = within(10, lambda: not with_nothing_left())
    expect(is_right, f"{with_nothing_left()} of 40 paused jobs show 0 B left")


@open_bug("certificate-lacks-fence-time")
def test_a_deleted_tenants_certificate_has_the_time_of_its_fence(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(3)

    lab.order("tenant", "delete", "acme", "--yes")

    expect(lab.admin("certificate", "show", "acme")["fenced_at"], "`fenced_at` is null")


@open_bug("revocation-outwaits-dead-leader")
def test_a_revocation_does_not_outwait_a_leader_that_stored_the_fence(lab: Lab) -> None:
    lease = 15  # So long that a slow machine cannot pass for a second wait.
    lab.found(f"lease={lease}s")
    lab.bucket("acme")
    leader = lab.admin("status")["leader"]
    lab.kill("storage-3")
    began = time.monotonic()

    def kill_leader() -> None:
        time.sleep(0.6 * lease)
        lab.kill(leader)

    def revoke() -> None:
        lab.order("key", "revoke", "acme", "--yes")

    in_parallel(lambda step: step(), [revoke, kill_leader])

    took = time.monotonic() - began
    require(took > 0.6 * lease, "the revocation did not wait for the storage node")
    expect(took < lease + 5, f"with a lease of {lease} s, the revocation took {took:.0f} s")


@open_bug("second-leak-inherits-deadline")
def test_a_second_leak_gets_a_deadline_of_its_own(lab: Lab) -> None:
    lab.found("job_deadline=5s")
    lab.bucket("acme").store(3)
    lab.order("sweep", "pause", "acme")
    lab.begin_job("acme")
    first = lab.admin("status", "acme")["deadline"]
    time.sleep(6)

    lab.order("reprotect", "acme", "--again", "--yes", "--no-wait")

    expect(lab.admin("status", "acme")["deadline"] > first, "it was overdue before it began")


@open_bug("prune-replaces-exposure")
def test_a_prune_keeps_the_list_of_what_a_leak_exposed(lab: Lab) -> None:
    lab.found()
    lab.bucket("acme").store(3)
    lab.order("key", "rotate", "acme")
    lab.order("reprotect", "acme", "--yes")
    exposed = lab.order("exposure", "acme", "--json").splitlines()
    require(len(exposed) == 3, f"the leak's list is {exposed}")
    for _ in range(2):
        lab.order("key", "rotate", "acme")

    lab.order("key", "prune", "acme", "--yes")

    require(within(20, lambda: lab.is_done("acme")), "the prune did not end")
    left = lab.order("exposure", "acme", "--json").splitlines()
    expect(left == exposed, f"the list has {len(left)} of the 3 exposed objects")


@open_bug("exposure-differs-from-certificate")
def test_the_list_of_exposed_objects_stays_as_the_certificate_counts_it(lab: Lab) -> None:
    lab.found()
    s3 = lab.bucket("acme").tenant.client()
    upload = s3.create_multipart_upload(Bucket="data", Key="late")["UploadId"]
    part = s3.upload_part(
        Bucket="data", Key="late", UploadId=upload, PartNumber=1, Body=bytes(9000)
    )
    certified = lab.admin("reprotect", "acme", "--yes")["verified"]["exposed_versions"]

    s3.complete_multipart_upload(
        Bucket="data",
        Key="late",
        UploadId=upload,
        MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]},
    )

    listed = len(lab.order("exposure", "acme", "--json").splitlines())
    expect(listed == certified, f"the list has {listed} versions, and the certificate {certified}")
