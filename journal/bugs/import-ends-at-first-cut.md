# One cut of its first request ended an import

**Found by** a model-run test of clients.

**Cause.** The listing of the source's buckets was not repeated, and nor was any request of `--open`.

**Fix.** All go through `repeat`.

**A wrong first fix.** A wrong address or certificate then took a minute to show, and the test of self-signed certificates ran out of time. A first connection that fails is now repeated only four times, within half a second.

**Test.** `test_the_first_request_is_repeated_too`. None cuts a request of `--open`.
