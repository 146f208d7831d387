# A restore undid revocations, deletions and cancellations

External scripts: `known-restore_revives_access_key`, `operator-restore_keeps_destroyed_key`,
`operator-restore_reactivates_deleted_tenants_key` and `leads-write_under_revoked_key_after_restore`.

**Found by** model-run tests of the known issues and of the operator's procedures.

**How it showed.** After `backup restore --control`, a revoked access key and a removed admin token worked again, and a cancelled destruction happened.
A destroyed version stayed alive, and a deleted tenant came back with its leaked key active. If the one node that knew of a revocation started last,
writes went under the revoked key.

**Cause.** Nodes remembered only key versions, and left out reports that had nothing but a destruction or a deletion. Control served at once,
and let one node stay silent, though a revocation returns as soon as the nodes that are up have stored it.

**Fix.** Control waits for every member's own disk (rule 14). It takes destructions and deletions over, and withdraws each credential that the newest
view lacks. No view says whether a destruction is still ordered, so a restore clears those orders, and `status` asks for a decision.

**On the way.** "An access key survives only if both states have it" would lose good keys when the wrong backup is restored first, and the right one
after it. So the view keeps the ids of keys that were never revoked, but whose salts are lost. A view never adds a token, or a storage node could make itself an admin.

**Cost.** The wait, and a `key destroy` for each job that was open in the backup. An order that was given while no storage node was up is still lost with control.

**Tests.** The seeded `rule_14_a_restore_after_random_orders_loses_revives_and_reuses_nothing`, the cases in control's `tests/state/restore/recall.rs`, and
`orders_that_one_storage_node_alone_has_stored_hold_after_a_restore`. The test of an older backup again demands the revocation at once.
Seen to fail with the fix switched off, and to pass with it. The scripts hold.

The seeded test gives orders about keys, tenants, credentials, nodes and destructions to control's state machine. It later gained key nodes that join and are evicted, drains, replaced disks and jobs' numbers,
and [found one more](restore-forgets-evicted-learner.md). It demands that each of fourteen kinds of change took effect before ten restores at least. It runs 300 seeds; 4,000 passed once.
