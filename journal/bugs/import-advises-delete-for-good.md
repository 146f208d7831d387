# An import's advice deleted a version for good

**Found by** a model-run test of clients.

**How it showed.** `--verify` said of an older version in an open bucket: "to copy it again, delete it here and give `--undelete`". After the delete, no run brought it back.

**Cause.** The advice looked at one version. But a history grows only at its end, so a version returns only if all later ones leave too. In an open bucket those may be clients' only copies, and in a closed one they may be locked.

**Fix.** `again.rs` decides once for each key. It advises the delete only if the bucket is closed, the same function that plans a run would append all the versions again, none is locked in Keyfall, and the source answers for each. It then names them all in one run. Otherwise the line says to keep the version, and a closed bucket goes on refusing its delete.

**The same mistake elsewhere.** In an open bucket, a client's own version got "only Keyfall has it", which the manual says to delete. It now gets another line. And a run without `--undelete` let a new version overtake the deleted ones. It now stops at the first of them.

**Not chosen.** To advise the delete of an open bucket's latest version. One write of a client before the next run would keep it out.

**Cost.** A difference in an open bucket can only be accepted, or mended with an S3 client. A flawed key's versions are read once more.

**Tests.** `test_no_version_is_deleted_that_cannot_return` and `test_later_versions_leave_and_return_with_the_one_that_differs`.
