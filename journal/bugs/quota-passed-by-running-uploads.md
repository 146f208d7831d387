# Running uploads pass a quota without bound

Script: `repro/cases/clients-quota_passed_by_running_uploads.py`. Found by a model-run test of the S3 clients.

**How it shows.** Eight slow uploads stored 329 MiB under a quota of 8.

**Cause.** The quota is checked only before an upload's first byte (`gateway/src/data/upload.rs`).

**Open.** `test_a_running_upload_stops_at_the_quota` in `tests/clients/known_issues` is expected to fail.
