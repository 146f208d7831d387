# A used access key was listed as never used

Script: `repro/open/known-used_access_key_shows_never_used`, `repro/open/restore-used_access_key_shows_as_never_used`.

**Found by** a model-run test of the known limits.

**How it showed.** The use was forgotten if its gateway stopped within 2 s, or if control was restored from an earlier backup.

**Cause.** A gateway waited 2 s before its first report, and dropped it at a stop. Only control keeps the uses.

**Fix.** A gateway reports at once, and gathers only the uses that follow within 2 s. A clean stop sends what is left. After a restore, a key that has not been used since has `uses_unknown_until`, and the list says `unknown` or `or later`.

**Rejected.** Taking the uses from the access log would read all of a tenant's records since the backup.

**A second fix.** A use was still lost if its gateway crashed before the report, or stopped while control was down. Control now keeps when each gateway last ended without a clean stop. A key that is older, and has no use noted in the hour before, has `uses_unknown_until` too. So one crash makes every unused key `unknown` until its next use.
Holding a key's first request until control has its use would be exact, but would put a commit of control's into requests, and refuse some while it elects a leader.

**Cost.** While control is down, a stop with unreported uses takes up to 2 s longer.

**Test.** `test_a_keys_use_outlasts_a_clean_stop_of_its_gateway`, `test_a_key_that_was_used_since_the_backup_is_not_listed_as_unused` and `after_a_restore_a_keys_last_use_is_unknown_until_its_next`.

The second fix has `test_a_key_is_not_listed_as_unused_after_a_crash_of_its_gateway` and `after_a_gateways_crash_a_keys_last_use_is_unknown_unless_it_was_recent`.

**Left.** After a crash while control is down, the list says `unknown`, though it should show the last use. The marked case of the first of those tests shows that.
