# A restore forgot that a node had erased its disk

Found by a model-run test of the operator's tools.

**How it showed.** Make a backup. Drain a storage node, or evict it and let it erase itself, and stop it. Restore every key node, and re-protect a tenant. The certificate said that the node had not confirmed its erasure. Of the evicted one, `status` said that it had started on an earlier disk, and advised resuming it.

**Cause.** The view says only that a node is evicted. Its erasure and its drain were in control's records, which a restore takes from the backup.
The reverse was wrong too: a node that the backup had as erased stayed so, though it had rejoined and been evicted again.

**Fix.** From format 6 the view has both facts, and a restore takes them in either direction. Of an older view it takes `has_erased_all`. No addendum is signed on a view's word, so that waits for the node's own report.

**Cost.** A condition in the view for each drained or erased node. A drain that only a view of format 5 knows of is still listed.

**A second step.** A node that must start again to erase its disk gets a new incarnation. At first a restore took that for another disk, and certificates listed one. A view of format 6 now says whether the node has [left a disk](restore-forgets-former-disks.md), so only an older view is judged by incarnations.

**A third step.** A drained node that still ran when control was lost had shown its empty disk only in its renewals. If it never started again, certificates listed it. The view now has that mark too, until the node's next start. It outlasts the `node resume` by which a restore goes on without the node.

**Tests.** `a_drained_node_that_ran_until_control_was_lost_is_listed_unless_its_last_start_was_empty`, `a_node_that_left_after_the_backup_is_called_unerased_only_if_it_was` and `an_erasure_in_the_backup_does_not_count_for_a_node_that_has_rejoined_and_left_again`.

**Expected failure.** `a_node_that_was_drained_in_format_5_after_the_backup_is_not_called_unerased` shows what is left.

That has no fix: in format 5 only the lost control knew that the drain had ended. The error is on the safe side, and the node's next start, or `certificate disk-destroyed`, corrects it.
