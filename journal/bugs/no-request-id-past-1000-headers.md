# A refusal of over 1,000 headers has no request id

Found by a model-run test on real processes, with no script.

**How it shows.** The answer was a bare 431. This is what was left of [a fixed bug](431-without-request-id.md).

**Cause.** hyper refuses the request before the gateway sees it.

**Open.** `test_a_refusal_of_over_1000_headers_has_a_request_id` in `tests/clients/known_issues` is expected to fail.
