# A checksum in a presigned URL was ignored

External script: `known-presigned_checksum_ignored`. Found by a model-run test of the known issues.

**How it showed.** Another body than the one in the URL's checksum was stored.

**Cause.** All checksums in a query were dropped, since some SDKs put that of an empty body there.

**Fix.** Only that one is dropped: an empty body's CRC32, or its checksum under an algorithm that the SDK names.

**Cost.** None that was seen.

**Test.** `test_a_checksum_in_the_query_is_checked`. It fails without the fix and passes with it, and the script holds.
