# Control went back after an abandonment, and the nodes did not notice

**How it showed.** Control committed orders on two voters. One was abandoned, and the other was put back from an image. The loss of those orders is what the command warns of. But the storage nodes still had the later view:

- They asked only for views above theirs, and their old revision passed every fence. So a *new* revocation exited 0 and did nothing (`c1_revocation_after_abandon`).
- They sealed new writes under a key that control had forgotten, and a later rotation gave its number to another (`c6_new_writes_lost`).

**Cause.** Only a restore made control's revision jump and read the disks. An abandonment, `trust_syncs` and `skip-recovery` can take control back too.

**Fix.** All three leave a gap of 2^20 in Raft's terms, so the state machine sees it at the next command, alike on every replica (`state/recall/lost_ends.rs`). It skips the revisions that may have been used.
A node that shows one of those gets no view, and begins the recall of a restore. A running node shows it in its renewal, and a starting one when control reads its stored view.

| Option | Verdict |
|---|---|
| Only jump the revision | The nodes would store the new view over the only record of the lost revocations and key numbers |
| Recall after every gap | Nearly every gap loses nothing. Each would restart all storage nodes, and wait for the dead ones |
| Jump when the order is committed | Renewals come before it, and `trust_syncs` has no order |
| **Jump at the gap, and recall on evidence** | Chosen |

The era's id stays the same, or a follower that is one entry behind would take its leader for a restored control, and set its state aside.
Evidence that comes after control has made changes of its own must not replace them. It is treated like a disk that turns up after a restore.

**A key's number.** With every storage node down, `key rotate` after the abandonment still exited 0 and gave a forgotten number to a new key, and a schedule could do the same. So a tenant's next key now waits, for a lease at most,
until each storage node that counts as up has renewed, and is refused while none has been heard. To wait for all would let a dead node hold up a revocation.
`no_key_takes_a_forgotten_ones_number_and_other_orders_outlast_a_late_recall` failed without that, with "version 2 is active". It also covers the late evidence.
What is left: the only nodes that are heard may all have missed the lost key.

**A wrong guess.** I left the storage nodes' reported health in place, and the recalled view marked them down. An invariant stopped both voters.

**Tests.** `revocations_hold_on_running_nodes_although_control_lost_the_end_of_its_log` and `a_key_that_control_forgot_keeps_its_number_and_the_one_before_stays_revoked`.
They fail under the rule removals `lost-end-revocations` and `lost-end-starts`.
