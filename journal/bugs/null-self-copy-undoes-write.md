# A copy of the null version onto itself undid a write

External scripts: `clients-self_copy_of_null_version_undoes_write`, `history-null_self_copy_undoes_overwrite`. Found by a model-run test of the S3 clients, and by a model-run check of recorded requests.

**How it showed.** A copy from `KEY?versionId=null` onto the key ran beside a PUT or DELETE. Both succeeded, and the old bytes were back.

**Cause.** A copy onto itself was guarded only if it named no version, as if a named one could not change. But `null` passes to whatever overwrites it.

**Fix.** The commit has a new condition, that the named version is still what was read, and otherwise the copy starts again. That needs format 4. Before it the latest version is guarded, which misses only a delete or tagging of a null version that is not the latest.

**Cost.** Such a copy starts again when it loses a race, four times at most.

**Test.** `a_copy_of_the_null_version_onto_itself_undoes_no_write`. It fails without the fix and passes with it, and both scripts hold. No test covers the guard of the earlier formats.
