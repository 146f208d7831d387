# A drained node is a member again after a restore

Open. Script: `t9ops-drained_node_is_member_after_restore.py`. Found by a model-run test of the fixes to restores.

**How it shows.** `node drain --wait` exited 0, all nodes were stopped at once, and control was restored from an earlier backup. In 3 of 22 runs the node was a member again. No object was lost.

**Cause.** A drained node is only *leaving* until it stops, and the view that storage nodes remember does not tell a drain from a silence. If the voters are lost while it runs, it always comes back.

**Not tried.** The view would have to say who sent a node away, which changes its format.

**Test.** `test_a_node_that_was_drained_after_the_backup_stays_out` is expected to fail.
