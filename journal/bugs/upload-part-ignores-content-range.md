# `UploadPart` ignores `Content-Range`

Found by a model-run test of the S3 clients.

**How it shows.** The request got 200. `PutObject` refuses the same header.

**Cause.** Only `PutObject` checks that header (`gateway/src/api/put.rs`).

**Open.** `test_a_part_with_a_partial_content_range_is_refused` in `tests/clients/known_issues` is expected to fail.
