# Refused copy lacks source

**This is open.** A model-run test of users' tasks found it, with `repro/open/user-access_log_omits_refused_copys_source`.

**How it shows.** The record of a refused copy lacks its source, so a filter on the source misses it.

**The cause, by reading.** `Caller::source` notes the source only after the right, the lookup and the conditions have passed.

**A proposed fix.** Take it from the header as the record begins. Nothing was tried yet.

**The test.** `test_a_refused_copy_is_logged_with_its_source` is expected to fail.
