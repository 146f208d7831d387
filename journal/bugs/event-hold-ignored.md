# An event hold got 200 and was not set

External script: `clients-event_hold_ignored`. Found by a model-run test of the S3 clients.

**How it showed.** Puts, copies and `PutObjectRetention` took a current SDK's event hold and set nothing. A retention with only that hold removed `GOVERNANCE`.

**Cause.** The gateway had a list of headers to refuse, and s3s skips XML elements that it does not know.

**Fix.** Each write has a list of the `x-amz-` and `If-` headers that it takes, and each XML element a list of its children. The rest is `NotImplemented`. Headers that ask for nothing pass: SDKs' own, a description that is repeated with a part, and those that s3cmd sends back from a `HEAD`.

**Cost.** A write's headers are looked up in a short list, and an XML body is read twice. A client that sends something unknown now hears of it.

**Test.** `test_a_write_that_asks_for_what_is_not_understood_is_refused`. It fails without the fix and passes with it, and the script holds. `test_headers_that_ask_for_nothing_pass` guards the other side.
