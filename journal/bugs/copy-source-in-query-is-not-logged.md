# A copy whose source was in the query was not logged as a copy

Found by a model-run test of the access log.

**How it showed.** A presigned copy may have `x-amz-copy-source` in its query. If it was refused, its record had no source. If it succeeded in a bucket without versioning, the record gave the source's version id to the target.

**Cause.** The record took the source from the headers, before the query's fields are adopted as headers.

**Fix.** It looks in the query too.

**Cost.** One more pass over the query of a PUT that has no such header.

**Test.** `test_a_copy_whose_query_names_its_source_is_logged_as_a_copy`.
