# A restore undid a drain of format 4

A model-run test of restores found it, with `repro/open/restore-drained_node_rejoins_after_old_backup`.

**How it showed.** A node that was drained in format 4, after the backup, was a member again after a restore, and got groups.

**Cause.** A view of format 4 says only that a node is leaving. A restore took that for the eviction of a silent node, which ends when the node is back.

**Fix.** It is now taken for a drain. Whether the node was up decides nothing, since a node may stop during its drain.

**Cost.** A node that was leaving for its silence needs a `node resume` after such a restore.

**Tests.** `test_a_node_that_was_drained_in_format_4_stays_out_after_a_restore` and `a_drain_in_format_4_outlasts_a_restore`.
