# A crash in a long copy left an answer that passed for a success

A model-run test of S3 clients found it. It is a way around [an earlier fix](failed-copy-passes-for-success.md), and has no script.

**How it showed.** pyarrow moved an object through nginx with a bare `proxy_pass`, and the gateway was killed after its early 200. The move returned normally, and both names gave 404, in 3 of 3 runs. b3f03b15 does the same.

**Cause.** A failure spoils the XML only at its end, which a dead node never sends. Until then the body was a declaration and spaces. Over HTTP/1.0 the connection's end is the body's end, and AWS's SDK for C++ takes a document with no element for a result.

**Fix.** The spaces stand in a comment, so no prefix of the body is XML. pyarrow, rclone and AWS's SDK for JavaScript then report the crash and keep the source, and the AWS CLI copies again. All four accept the whole answer.

**Not chosen.** No early answer over HTTP/1.0. That would not cover a second proxy in front of the first.

**Cost.** Seven bytes. AWS's other SDKs were not tried with the comment.

**Test.** `test_what_a_crash_leaves_of_a_long_copys_answer_is_no_document` fails without the fix and passes with it. The finder's case holds.
