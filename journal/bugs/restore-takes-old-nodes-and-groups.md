# A restored control took its backup's nodes and groups for the present

External scripts: `leads-evicted_in_backup_erases_unread_copies` and `known-restore_from_before_rejoin`.

The second reads through a node that was drained after the backup. That node is now evicted, as it is under a current backup, and refuses
clients. So it was run in a form that reads through every node that `node list` shows as a member.

**Found by** model-run tests of the known issues and of the operator's procedures, and by fault seed 451498.

**How it showed.**
- Nodes that the backup had as evicted, and that had rejoined since, erased the last copies of objects, or were cut off with every range on them.
- Objects in groups that were made or moved since the backup could not be read, and a job advised deleting them.
- A certificate named no outstanding disk, though a later storage node had ciphertext and a later key node had the key.
- A node that had moved to another host since was refused for its expired join token.

**Cause.** Storage nodes told a restored control only of keys, and started under the backup's view at once.

**Fix.** From format 4 a storage node stores its view (`last-view.0` and `.1`) before it acknowledges an order, and when nodes or its own groups change.
A restored control reads each disk before it lets any storage node register, and takes nodes, disks and groups from the newest view (rule 14).
So no part of a node ever acts on an outdated one. An evicted node that still has copies is surveyed again before it erases them, which also covers
disks that have stored no view. A node's first start on its own disk is not checked against the backup's tokens.

**On the way.** Letting nodes start, and holding back each erasure, move and write, would have needed a check in every part. Waiting for all but one
node is not enough: see `restore-forgets-orders.md`.

**Cost.** One write and sync of the view on each storage node for each order, beside that of the fences. After a restore, nothing is served until
every member has answered, or an operator has given its disk up. A cluster that never reached format 4 [makes its later groups anew](restore-before-format-4.md).

**Tests.** `rule_14_a_restore_after_random_orders_loses_revives_and_reuses_nothing`, `groups_and_nodes_are_where_they_were_last_and_a_job_finds_every_object`,
`a_node_that_is_evicted_in_the_backup_erases_no_copy_before_a_new_survey`, `nodes_that_joined_after_the_backup_hold_up_a_proof_or_are_named_in_its_certificate`
and `a_node_that_moved_after_the_backup_starts_though_its_token_has_expired`.
Seen to fail with the fix switched off, and to pass with it. The scripts hold.
