# One cut of its first request ended an import

**Found by** a model-run test of clients.

**Cause.** The listing of the source's buckets was not repeated, and nor was any request of `--open`.

**Fix.** All go through `repeat`.

**Cost.** An import from a wrong address takes a minute to say so, as it did with `--bucket`.

**Test.** `test_the_first_request_is_repeated_too`. None cuts a request of `--open`.
