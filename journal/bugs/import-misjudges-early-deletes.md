# An import misjudged two kinds of early delete

A model-run test of [an earlier fix](import-copies-key-deleted-before-its-first-copy.md) found them. It has no script.
Both need a client to delete, during a move, a key that no run has copied yet.

**A version that nobody deleted was left out.** The client made two delete markers, and removed both. Removing the first noted the second's date as the key's clearing, and that outlasted the second.
Now a client's removal of its own marker notes nothing. Nor does that of its own version, while the key has a current object and was never cleared. Removing a version beneath a marker still keeps older writes out, since that is how a deleted key is purged.

**A version that was deleted by its id was copied, with no report.** The delete found nothing, and noted nothing. The same went for a delete with `If-Match`, and by the code for one that added no marker at a quota.
Now each leaves a row under the id and the ETag that it named, and an import's write looks those up. The version is reported, and `--undelete` copies it.

- An ETag or the null id can come again, so those rows keep out only older writes.
- A locked version is copied all the same. Its lock would have refused the delete, and once a newer version is there it could never be copied.
- A condition on the size or the date is taken to hold. That errs towards a report.

**Not chosen.** Clearing the whole key for each of these. One deleted version would have kept out all the others.

**Cost.** A row for each such delete during a move, and up to three lookups for each imported version.

**Tests.** `test_a_version_is_copied_once_both_of_a_clients_markers_are_removed`, `test_a_version_that_was_deleted_by_its_id_before_its_first_copy_stays_deleted` and `test_a_key_that_was_deleted_with_its_etag_before_its_first_copy_stays_deleted` fail without the fix and pass with it. The model's `imports.rs` has the other cases.
