# Running uploads passed a quota without bound

External script: `clients-quota_passed_by_running_uploads`. Found by a model-run test of the S3 clients.

**How it showed.** Eight slow uploads stored 329 MiB under a quota of 8.

**Cause.** The quota was checked only before an upload's first byte (`gateway/src/data/upload.rs`).

**Fix.** It is also checked before each chunk is stored, and after the last. Copies and parts take the same path.

**Cost.** One look at the view for each chunk.

**Test.** `test_a_running_upload_stops_at_the_quota` in `tests/clients/known_issues`. It fails without the fix and passes with it, and the script holds.

That left [uploads that pass the quota by themselves](slow-uploads-pass-quota.md).
