# A drained node is a member again after a restore

Script: `t9ops-drained_node_is_member_after_restore.py`. Found by a model-run test of the fixes to restores.

**How it shows.** `node drain --wait` exited 0, all nodes were stopped at once, and control was restored from an earlier backup. In 3 of 22 runs the node was a member again. No object was lost.

**Cause.** A drained node is only *leaving* until it stops, and the view that storage nodes remember does not tell a drain from a silence. If the voters are lost while it runs, it always comes back.

**Fix.** From format 5 a node's condition says that it is being drained. Nodes store and acknowledge that as an order, and `node drain` and `node resume` wait up to a second for them. A restored control takes the drain up again, or calls it off.

**Tests.** `test_a_node_that_was_drained_after_the_backup_stays_out` was an expected failure, and passes. `a_drain_that_was_begun_or_called_off_after_the_backup_stays_so` fails when the mark is never set.
