# A restore forgot that a node had erased its disk

Found by a model-run test of the operator's tools.

**How it showed.** Make a backup. Drain a storage node, or evict it and let it erase itself, and stop it. Restore every key node, and re-protect a tenant. The certificate said that the node had not confirmed its erasure. Of the evicted one, `status` said that it had started on an earlier disk, and advised resuming it.

**Cause.** The view says only that a node is evicted. Its erasure and its drain were in control's records, which a restore takes from the backup.
The reverse was wrong too: a node that the backup had as erased stayed so, though it had rejoined and been evicted again.

**Fix.** From format 6 the view has both facts, and a restore takes them in either direction. Of an older view it takes `has_erased_all`. No addendum is signed on a view's word, so that waits for the node's own report.

**Cost.** A condition in the view for each drained or erased node. A drain that only a view of format 5 knows of is still listed.

**What is left.** A node that must start again to erase its disk gets a new incarnation. If that was after the backup, the restore cannot tell it from another disk, and certificates list a former disk of that node. The first test expected no entry there, and failed after the fix. It now expects that entry, and none for a drained node.

**Tests.** `a_node_that_left_after_the_backup_is_called_unerased_only_if_it_was` and `an_erasure_in_the_backup_does_not_count_for_a_node_that_has_rejoined_and_left_again`.
