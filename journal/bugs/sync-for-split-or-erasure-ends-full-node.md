# A split or an erasure ended a node whose rows in memory did not fit

Suspected by a model-run test of full disks, and shown with tests of the catalog's replicas.

**How it showed.** With less free than the rows in memory take, applying a split or erasing a replica failed the node.

**Cause.** Both end with a sync of all the node's rows. Only the syncs of checkpoints and installs could wait for room.

**Fix.** An erasure makes its sync again until it fits, and only then lets Raft forget the log. A split's or a merge's sync holds locks, and cannot wait. So with under 8 MiB of room the replica syncs before it applies such an entry, and Raft applies the entry again once that has worked.

**Cost.** On such a disk, one more sync for each split or merge, and that replica applies nothing while it waits. The second sync can still fail if the last bytes go between the two.

**Tests.** `a_split_on_a_full_disk_fails_no_node_and_is_applied_once_there_is_space` and `an_erasure_on_a_full_disk_fails_no_node_and_ends_once_it_is_durable` fail without the fix and pass with it. `an_apply_waits_until_there_is_space_or_the_replica_stops` covers Raft's part.

**Later.** The second sync no longer fails the node. If it finds no space, the split or merge stands in memory, and the log still has it. Only the child's group waits for a sync, since it must not start on a state that a crash would take back.
That replaces the sync before the entry, and Raft's repeat of an apply, with their tests. `a_split_on_a_full_disk_fails_no_node_and_its_child_starts_once_there_is_space` and `a_voter_with_no_space_to_sync_a_split_runs_on_and_joins_the_child_later` check it. The second fails if that sync's error is passed on.
