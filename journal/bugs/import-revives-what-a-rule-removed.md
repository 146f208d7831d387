# A later import revived a deleted object once a rule had cleaned up

Found by a model-run test of the import.

**How it showed.** A client deleted a key, and a rule removed the version and the marker. The next run made the object current again, and exited 0.

**Cause.** A rule's deletion had no author, so it left no mark.

**Fix.** A rule counts as a client.

**Cost.** One small row for each imported version that expires, until the bucket is deleted.

**Test.** `test_a_later_run_revives_nothing_that_a_rule_deleted` failed before the fix.
