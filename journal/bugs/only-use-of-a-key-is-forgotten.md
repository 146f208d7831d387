# An access key's only use was forgotten

Found by reading, in the search for why a test of expiry had failed on a busy machine.

**How it showed.** A key was used once, just before control lost its leader for 20 s. `access-key list` then showed it as never used, which invites its revocation.

**Cause.** A gateway that could not report a use waited for the key's next one. A nightly job's is a day away.

**Fix.** The gateway repeats the report until control takes it. A gateway that stops within those seconds still forgets it.

**Test.** `test_a_keys_only_use_is_noted_though_control_was_away` failed before the fix.
