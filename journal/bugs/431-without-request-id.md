# A refusal of too many headers had no request id

Found by a model-run test on real processes.

**How it showed.** A request with 101 headers got a bare 431.

**Cause.** hyper refused it before the gateway saw it.

**Fix.** hyper parses up to 1,000, and the gateway refuses over 100. Past 1,000 headers or 192 KiB the answer is still hyper's.

**Cost.** hyper keeps its table of headers on the heap.

**Test.** `test_too_many_headers_are_refused_under_a_request_id`. It fails without the fix and passes with it.
