# Racing deletes with a bypass got 404

Found by a model-run test of the S3 clients.

**Cause.** The version was deleted between the refusal of the plain delete and the look-up for the audit.

**Fix.** The plain change is then tried again.

**Test.** `test_racing_deletes_with_a_bypass_all_succeed`. It staggers the deletes, and does not force their order. Seen to fail before the fix and to pass with it.
