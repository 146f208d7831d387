# A leader spared a full voter while the other awaited a snapshot

Suspected in a reading of the catalog, then shown in a test. It has no script.

**How it showed.** One follower was full, and the other had no room for the snapshot that it needed. Deletes timed out.

**Cause.** The second counted as able to take entries, so the first was told to refuse them.

**Fix.** A follower that awaits a snapshot counts as little as one that is down. The full voter then takes deletes, and new objects are refused as on full disks.

**Test.** `a_full_voter_takes_deletes_while_another_awaits_a_snapshot_that_does_not_fit` fails without the fix and passes with it.
