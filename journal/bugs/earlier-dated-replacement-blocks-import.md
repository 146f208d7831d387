# A replacement with an earlier date kept a bucket closed

A model-run test found it.

**How it showed.** The source replaced an object without versioning by one with an earlier date. Each run said "Keyfall has a later version", a delete got 409, and `--final` never opened the bucket.

**Cause.** The import orders a version that the source lacks by its date, since in an open bucket a client may have written it. In a closed bucket none has.

**Fix.** The run names Keyfall's object, and lets the operator delete it. The next run copies the source's. No later version of the key is copied meanwhile, since the held-back ones could then never take their places.

**Not chosen.** Replacing it unasked. The date is all that keeps a run against an outdated copy of the source from replacing newer data.

**Test.** `test_a_move_ends_though_the_source_replaced_an_object_by_an_earlier_one`.
