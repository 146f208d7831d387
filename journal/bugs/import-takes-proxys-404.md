# An import took a proxy's 404 for "not set"

Found by a model-run test of the promises.

**How it showed.** One bare 404 to the question about versioning left 1 of 5 versions in an opened bucket, behind `--verify --final`. Another cost a bucket its lifecycle rules.

**Cause.** Any 404 meant that the source lacks the thing. By reading, that also held for a part's length, and for the question before a delete is advised.

**Fix.** A 404 with no S3 code is tried again, and a GET finds a HEAD's code. A run also fails if versioning or Object Lock is on at its end, and was not at its start.

**Cost.** A second request for each deleted key of a versioned bucket.

**Test.** `test_a_proxys_answer_does_not_pass_for_the_sources`.
