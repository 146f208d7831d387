# Records of the access log are lost when their three holders are evicted

**How it shows.** All three holders of a file are evicted before another node has copied it. `access-log` then lists a gap in place of its records.

**Cause.** Unlike [a drain](drain-drops-last-log-copies.md), an eviction must not wait without limit, so it goes on without the copies.

**Test.** `test_a_record_of_the_access_log_outlasts_the_eviction_of_its_holders` is expected to fail.
