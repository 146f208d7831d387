# A short window of the access log misses a running download

**Open.** Found by a model-run test of [the fix for long downloads](long-download-is-marked-unread.md).

**How it shows.** With `--since` and `--until` both inside a download, the log has no request and no gap.

**Cause.** A further record of a download stands for the time since the one before, but the filter goes by its own time alone. Files after `--until` are not read either.

**Test.** `test_a_download_that_spans_a_window_of_the_log_is_listed_in_it` is expected to fail.
