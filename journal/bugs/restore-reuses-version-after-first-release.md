# A restore gave a version's number to a second key

External script: `operator-restore_after_old_release_reuses_version`.

**Found by** a model-run test of the operator's procedures.

**How it showed.** A cluster of release 0.1.0 was restored with a later release, from a backup that was one rotation old. The next
rotation used the number 2 again, and a job then certified held objects that could not be read.

**Cause.** Disks of that release have no `known-keys`, and a missing file passed for "knows of no later key".

**Fix.** A restored control also reads the names of each disk's segments, and its fences. A version that only they show keeps its number,
with the fingerprint `ffff…`, and counts as a lost key. Voters report the key files that they have for such a number, so restoring
a newer backup's keys gives control the fingerprint. A damaged or stale memory is covered in the same way.

**Cost.** None. A rotation that no write followed leaves no trace, and its number may be used again, with no data under the first key.

**Tests.** `a_version_that_only_segments_show_keeps_its_number_until_a_backup_brings_its_key`, `a_revocation_that_only_the_fences_show_comes_back`
and `disks_with_no_stored_view_still_keep_a_number_from_a_second_key`.
Seen to fail with the fix switched off, and to pass with it. The script holds. Its control had to wait for format 4 in place of 3.
