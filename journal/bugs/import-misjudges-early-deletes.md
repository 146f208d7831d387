# An import misjudged two kinds of early delete

A model-run test of [an earlier fix](import-copies-key-deleted-before-its-first-copy.md) found them. It has no script. One case is open: see the end.
Both need a client to delete, during a move, a key that no run has copied yet.

**A version that nobody deleted was left out.** The client made two delete markers, and removed both. Removing the first noted the second's date as the key's clearing, and that outlasted the second.
Now a client's removal of its own marker notes nothing, as long as the key has no object of a client's and has lost no imported version.

**A version that was deleted by its id was copied, with no report.** The delete found nothing, and noted nothing. The same went for a delete with `If-Match`, and by the code for one that added no marker at a quota.
Now each leaves a row under the id and the ETag that it named, and an import's write looks those up. The version is reported, and `--undelete` copies it unless a later one is there. Without versioning, an ETag alone names the null version.

- The null id can come again, so its rows keep out only older writes.
- A locked version is copied all the same. Its lock would have refused the delete, and once a newer version is there it could never be copied.
- A condition on the size or the date is taken to hold. That errs towards a report.

**Not chosen.** Clearing the whole key for each of these. One deleted version would have kept out all the others.

**Cost.** A row for each such delete during a move, and two lookups for each imported version.

**Tests.** `test_a_version_is_copied_once_both_of_a_clients_markers_are_removed`, `test_a_version_that_was_deleted_by_its_id_before_its_first_copy_stays_deleted` and `test_a_key_that_was_deleted_with_its_etag_before_its_first_copy_stays_deleted` fail without the fix and pass with it. The model's `imports.rs` has the other cases.

## What the first fix broke

A model-run test of that fix found two bugs that were worse than those it mended. Neither was released.

**A delete with `If-Match` and no id kept out every older version with that ETag.** With versioning, such a delete only adds a marker, and tests only the latest version. The import served superseded content, or left out a version that nobody had deleted and that `--undelete` could no longer copy.
That part is undone: with versioning, such a delete is not noted. Test: `test_a_delete_with_an_etag_takes_no_version_out_of_a_keys_history`.

**A key that was purged newest first came back, with exit 0.** A client wrote it, deleted it, and removed both ids. The marker's removal counted as taking the delete back, and the object's then found nothing left to date.
Now an object's removal takes nothing back, and a marker's only if no client's object is left. The search stops after 16 versions, and then assumes one. So a client that removes two writes of its own keeps the source's older versions out, and the import reports them. Test: `test_a_key_that_was_purged_newest_first_before_its_first_copy_stays_deleted`.

Both tests fail with the first fix and pass now. The model's tests had expected both wrong outcomes, and were changed. The test of a delete with an ETag now uses a bucket without versioning.

## Format 7

With versioning, a delete with `If-Match` and no id of a key that no run had copied got 204, and the import then copied the key with no report. The catalog sees a key's versions one at a time, oldest first, so it could not tell which was the source's latest.
[A bucket that is being imported](../closed-imports.md) now refuses every early delete, and `test_a_versioned_key_that_was_deleted_with_its_etag_before_its_first_copy_stays_deleted` passes. Of the tests above, those of the state machine remain.
