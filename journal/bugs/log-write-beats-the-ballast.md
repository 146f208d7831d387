# A write of the Raft log ended the node just before the ballast was given up

Found by `test_no_node_ends_when_another_program_fills_the_volume_of_its_catalog`, which failed once in CI, and once in 16 further runs on a busy machine.

**How it showed.** Another program filled the catalog's volume. A voter that was still writing earlier entries got "No space left on device", and restarted.

**Cause.** The ballast is given up by a task that looks every 250 ms. A write in that gap failed for good.

**Fix.** A frame's write is repeated for up to two seconds while the volume is full. That is safe, unlike repeating a sync: nothing has been acknowledged, and the same bytes go to the same place.

**Later.** In [the ledger](../space-ledger.md) the write itself gives the ballast up, and the wait is gone. `an_essential_write_that_meets_a_full_volume_or_a_quota_gets_the_ballast_at_once` forces that.

**Tests.** That test meets the gap only by chance, and no test forces it. A variant that deletes straight after the filling passed six of six runs both with the fix and without.
