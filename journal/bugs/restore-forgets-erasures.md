# Restore forgets erasures

**This is open.** A model-run test of the operator's procedures found it, with `repro/open/operator-restore_turns_drain_into_eviction` and `repro/open/operator-restore_says_erased_node_has_started`.

**How it shows.** A node that was drained or evicted since the backup counts as not having erased its disk. `status` can also say that it has started again.

**The cause, by reading.** `take_storage_node` evicts each node that the view has as evicted, which marks it as unerased.

**A proposed fix.** Keep the confirmed erasure in the view. Nothing was tried yet.

**The test.** `test_a_disk_that_was_erased_since_the_backup_is_not_outstanding` is expected to fail.
