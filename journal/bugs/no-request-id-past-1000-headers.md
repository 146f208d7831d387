# A refusal of over 1,000 headers had no request id

Found by a model-run test on real processes, with no script.

**How it showed.** The answer was a bare 431. This is what was left of [a fixed bug](431-without-request-id.md). The 400 for a request that is no HTTP had no id either.

**Cause.** hyper refuses the request before the gateway sees it, and has no hook for its answer.

**Fix.** Whatever hyper writes while no answer is under way is such a refusal. The connection's stream adds an id to it, and logs that. Telling the refusal by its bytes would not do, since an object may have the same.

**Cost.** A few atomic operations for each request.

**Tests.** `test_a_refusal_of_over_1000_headers_has_a_request_id` and `test_only_the_refusal_of_an_unparsed_request_is_amended`.
