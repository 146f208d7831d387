# A right checksum in another algorithm than the parts' is refused

Found by a model-run test of the S3 clients.

**How it shows.** An upload that was begun with no algorithm could not be completed with the default one. This is what was left of [a fixed bug](completion-misjudges-checksums.md).

**Cause.** A part keeps one checksum, and it would need two for this to be verified.

**Open.** `test_a_right_crc64nvme_completes_an_upload_of_crc32_parts` in `tests/clients/known_issues` is expected to fail.
