# An import passed while Keyfall kept what the source had deleted

Found by a model that followed the manual.

**How it showed.** A key was deleted in an unversioned source bucket between two runs. `import --verify` verified 299 versions and exited 0, and Keyfall had 300. The manual's procedure would have brought that object back unnoticed.

**Cause.** A run walked only the source's listing. It saw a version that only Keyfall had only if that was the latest of a key that the source still had.

**Fix.** After a bucket is copied, both listings are walked side by side, and each version that only Keyfall has is a problem. The source is first asked for that one key, so a store that lists in another order causes no false report. A run of all buckets also names the buckets that only Keyfall has. The first copy into an empty bucket skips the walk, unless it verifies.

**Not chosen.** Deleting those versions. The import keeps no state, so it cannot tell them from what a client wrote to Keyfall.

**Tests.** `test_what_the_source_has_deleted_for_good_is_named` and `test_a_bucket_that_the_source_has_deleted_is_named` failed before the fix.
