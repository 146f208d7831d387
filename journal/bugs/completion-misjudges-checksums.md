# A completion misjudged checksums

Found by a model-run test of the S3 clients.

**How it showed.** In an upload that was begun with no algorithm, a wrong SHA256 of a part passed, the right CRC64NVME of the object got `BadDigest`, and the object had no checksum. A repeated completion passed with any claim, and so did a copy.

**Cause.** A part keeps one checksum, and nothing else was looked at.

**Fix.** A listed checksum that cannot be verified is `InvalidPart`. The object gets its parts' algorithm. A repeat is judged like the first, and a copy with a checksum's value is refused. An object's checksum in another algorithm than its parts' is still refused, now as `InvalidRequest` with advice: to verify it, each part would have to keep two.

**What failed on the way.** Refusing a list with no checksums, as AWS does, was tried and undone. It failed Ceph's `test_get_multipart_checksum_object_attributes`, and the ETags name the parts anyway.

**Cost.** None that was seen.

**Test.** `test_each_checksum_that_a_completion_lists_is_checked` and `test_an_upload_begun_with_no_algorithm_takes_that_of_its_parts`. They fail without the fix and pass with it.
