# A right checksum in another algorithm than the parts' is refused

Found by a model-run test of the S3 clients.

**How it shows.** An upload that was begun with no algorithm could not be completed with the default one. This is what was left of [a fixed bug](completion-misjudges-checksums.md).

**Cause.** A part keeps one checksum, and it would need two for this to be verified.

**Fix.** In an upload that names no algorithm, a part that comes with another checksum also keeps its CRC64NVME. Reading the parts back at the completion would serve any algorithm, but takes time in proportion to the object.

**Test.** `test_a_right_crc64nvme_completes_an_upload_of_crc32_parts` was an expected failure, and passes. It now also sends a wrong one.
`test_an_upload_begun_with_no_algorithm_takes_that_of_its_parts` expected `InvalidRequest` for a wrong CRC64NVME. It now expects `BadDigest` for that, and `InvalidRequest` for a CRC32C.
