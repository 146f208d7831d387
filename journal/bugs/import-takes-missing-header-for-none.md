# An import took a missing header for no tags, or no lock

External scripts: `repro/open/leads-import_strips_tags_that_head_does_not_count`, `repro/open/assume-import_drops_locks_it_may_not_read`. Found by a model-run test of the import.

**How it showed.** Behind a proxy whose HEAD counted no tags, a later run removed every tag. With the right to read locks under one prefix only, 20 versions arrived unlocked. Both runs exited 0.

**Cause.** Tags and locks came from a read's headers. The right to see them was tried on one version of each bucket.

**Fix.** Whatever a source's headers lack is asked for outright, for each version and before it is copied. Only an answer that says so counts as none.

**Cost.** One more request to the source for a version without tags, and up to three in a bucket with Object Lock. They run side by side.

**Test.** `test_tags_arrive_and_stay_though_no_header_counts_them` and `test_no_version_is_copied_whose_lock_cannot_be_read` failed before the fix.
