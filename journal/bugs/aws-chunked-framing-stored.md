# The framing of an `aws-chunked` body was stored

External script: `leads-aws_chunked_framing_stored`. Found by a model-run test of suspected bugs.

**How it showed.** A PUT named the encoding, with no `STREAMING-` hash and no decoded length. The object had the chunk headers in it.

**Cause.** Only a decoded length that differed was taken as a sign of framing.

**Fix.** The name is one too, if there is a body. Ceph's tests send it with empty ones.

**Cost.** None that was seen.

**Test.** `test_framing_with_no_decoded_length_is_not_stored`. It fails without the fix and passes with it, and the script holds.
