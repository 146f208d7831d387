# A replacement with an earlier date keeps a bucket closed

**Open.** A model-run test found it.

**How it showed.** The source replaced an object without versioning by one with an earlier date. Each run said "Keyfall has a later version", a delete got 409, and `--final` never opened the bucket.

**Cause.** The import orders a version that the source lacks by its date, since in an open bucket a client may have written it. In a closed bucket none has.

**Why it stays.** The date is also all that keeps a run against an outdated copy of the source from replacing newer data. The manual gives the way out.

**Test.** `test_a_move_ends_though_the_source_replaced_an_object_by_an_earlier_one`.
