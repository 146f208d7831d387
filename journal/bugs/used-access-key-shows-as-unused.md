# A used access key was listed as never used

Script: `repro/open/known-used_access_key_shows_never_used`, `repro/open/restore-used_access_key_shows_as_never_used`.

**Found by** a model-run test of the known limits.

**How it showed.** The use was forgotten if its gateway stopped within 2 s, or if control was restored from an earlier backup.

**Cause.** A gateway waited 2 s before its first report, and dropped it at a stop. Only control keeps the uses.

**Fix.** A gateway reports at once, and gathers only the uses that follow within 2 s. A clean stop sends what is left. After a restore, a key that has not been used since has `uses_unknown_until`, and the list says `unknown` or `or later`.

**Rejected.** Taking the uses from the access log would read all of a tenant's records since the backup.

**Left open.** A use is still lost if its gateway crashes before the report, or stops while control is down.

**Cost.** While control is down, a stop with unreported uses takes up to 2 s longer.

**Test.** `test_a_keys_use_outlasts_a_clean_stop_of_its_gateway`, `test_a_key_that_was_used_since_the_backup_is_not_listed_as_unused` and `after_a_restore_a_keys_last_use_is_unknown_until_its_next`.

**Expected failure.** `test_a_keys_use_outlasts_a_crash_of_its_gateway_while_control_is_down` shows what is left.
