# A restore beside a dead storage node stopped its ranges

Found by a model-run test of the operator's tools.

**How it showed.** After `node resume` of the dead node, all others were up, but each range that had a voter on it waited. Only `node abandon` ended that.

**Cause.** A restore lifts every start above the new era. A restart proof took a gap in the starts for a start that ran elsewhere, so every voter was unsure at once, as after a power cut. The recall of a lost end of control's log begins an era too.

**Fix.** The range's other voters [vouch for the jump](../proofs-across-a-restore.md).

**Cost.** A storage node's clean stop takes a second commit of control, and each start that a node hears of rewrites its proof in memory.

**Tests.** `test_a_restore_beside_a_dead_storage_node_serves`, and in the model `a_proof_must_outlast_a_restore` and `rule_14_no_proof_vouches_for_an_old_image_after_a_restore`. The first used to stop the storage nodes while control ran. It now loses the voters first, as the disaster does, and demands a write.

**Expected failure.** `test_a_restore_beside_a_dead_node_serves_after_clean_stops` is the first test of this bug. It stops the storage nodes while control runs, and those ranges still wait.
