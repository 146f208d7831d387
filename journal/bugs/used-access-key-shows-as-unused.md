# Used access key shows as unused

**This is open.** A model-run test of the known limits found it, with `repro/open/known-used_access_key_shows_never_used` and `repro/open/restore-used_access_key_shows_as_never_used`.

**How it shows.** `access-key list` can show a used key as never used. The use is forgotten if its gateway stops within 2 s, or if control is restored from an earlier backup. Go by `keyfall access-log`.

**The cause, by reading.** A gateway gathers uses for 2 s, and drops them at a stop. Control's `key_uses` is not in the stored view, so a restore loses them too.

**A proposed fix.** Report during a clean stop, and call the time since a restored backup unknown. Nothing was tried yet.

**The test.** `test_a_keys_use_outlasts_a_clean_stop_of_its_gateway` and `test_a_key_that_was_used_since_the_backup_is_not_listed_as_unused` are expected to fail.
