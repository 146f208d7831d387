# An import advised a new copy that could not bring the checksum

Found by a model-run test of the fix for [dropped checksums](import-drops-checksums-of-parts.md), which caused it. No release has it.

**How it showed.** MinIO's copy of a multipart object has one part, and the original's composite checksum. The import said to delete the object and copy it again, and then said the same of the new copy.

**Cause.** The copy knew which checksums it could not keep, but the comparison did not.

**Fix.** Both ask `Checksum::can_be_kept`. A checksum that no copy can have gets a line that names only `--without checksum`, and the version does not become deletable. That also covers an object whose parts the source does not tell.

**Cost.** Where a checksum differs, the source is asked for the object's parts.

**Test.** `test_no_new_copy_is_advised_for_a_checksum_that_none_can_have`.
