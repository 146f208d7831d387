# An empty `VersionId` failed a key of `DeleteObjects`

Found by a model-run test of the S3 clients.

**How it showed.** minio-js sends the element for every key, and nothing was deleted.

**Cause.** It was parsed as an id.

**Fix.** It counts as none.

**Cost.** None that was seen.

**Test.** `test_an_empty_version_in_a_list_of_deletes_names_none`. It fails without the fix and passes with it.
