# Restore undoes old drain

**This is open.** A model-run test of restores found it, with `repro/open/restore-drained_node_rejoins_after_old_backup`.

**How it shows.** A restore undoes a drain that was ordered in format 4, after the backup.

**The cause, by reading.** A view of format 4 has no `draining`, so `take_storage_node` takes the node for one that was only silent.

**A proposed fix.** In such a view, take `Leaving` without `barred` for a drain. Nothing was tried yet.

**The test.** `test_a_node_that_was_drained_in_format_4_stays_out_after_a_restore` is expected to fail.
