# Slow writes left garbage until the next scrub

External script: `store-slow_writes_leave_garbage`. Found by a model-run test of the store.

**How it showed.** Objects whose copies take 60 MB took about 160 MB, which stayed after they were deleted.

**Cause.** A slow write is hedged to other groups under new chunk ids, and nobody kept the ids of the tries that lost or failed.

**Fix.** The writer keeps them. Every 5 s, repair asks their ranges for a verdict (rule 7) and tells the members to drop the condemned. It tells them again a minute later, for a disk that stored the copy after the first time. `Discard` could not do this, as it leaves a write that committed alone.

**Cost.** Nothing for a write with one try. Past 16,384 waiting tries, or after the gateway's crash, the scrub finds them as before.

**Test.** `the_tries_that_a_slow_write_did_not_use_are_dropped_long_before_a_scrub`. The script holds.
The test failed with the fix switched off, and passes with it.
