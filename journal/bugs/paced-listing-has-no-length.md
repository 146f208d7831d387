# A crash turned a paced listing into an empty one

A model-run test of S3 clients found it. It has no script.

**How it showed.** A tenant was at its rate of bytes, behind nginx with a bare `proxy_pass`, and the gateway was killed while a listing waited for its turn. `aws s3 sync --delete` exited 0 and deleted all 20 files at its destination, in 6 of 6 runs. b3f03b15 does the same.

**Cause.** `PacedBody` did not pass on its length, so every XML answer to a GET lost its `Content-Length`. The head goes out before the wait. Over HTTP/1.0 the proxy took the crash for the end of an empty body, and botocore reads that as a listing with no keys.

**Fix.** It gives the length. The other wrappers of an answer already did. The only answer that has no length is [a long copy's](crash-leaves-copy-answer-that-passes.md).

**Cost.** None.

**Test.** `test_a_paced_document_states_its_length` fails without the fix and passes with it. The finder's case holds.
