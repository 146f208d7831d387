# A short window of the access log missed a running download

Found by a model-run test of [the fix for long downloads](long-download-is-marked-unread.md).

**How it shows.** With `--since` and `--until` both inside a download, the log has no request and no gap.

**Cause.** A further record of a download stands for the time since the one before, but the filter goes by its own time alone. Files after `--until` are not read either.

**Fix.** The filter takes such a record for the span since the one before. A search reads files, and names gaps, for at least 75 s from `--since`, since the next record comes within a minute.

**Cost.** A window of under 75 s can name a gap that begins after its end.

**Tests.** `test_a_download_that_spans_a_window_of_the_log_is_listed_in_it`, which was an expected failure, and `a_download_is_listed_once_since_any_time_before_its_end`.
