# Missed mounts still cost the nodes their catalogs

Scripts: `t5core-missed_mounts_over_old_files_lose_catalog.py`, `t5core-missed_mounts_in_control_outage_lose_catalog.py`, `t5core-missed_data_mount_beside_segments_loses_catalog.py`,
`t5core-missed_mount_beside_lost_disk_loses_write.py`. Found by a model-run test of the [first fix](missed-folder-mount-loses-catalog.md). Deleted stamps were suspected in a reading.

**How it showed.** With every file back, no object read, or a write was gone.

**Cause.** A node cannot take back giving up its disk, and did so too readily:

- Only an empty folder waited. One with old files beneath its mount, or with no stamp, was given up at once.
- Hearing of no other node in doubt passed for safety, also while control or another voter was down.
- A disk that resumed took its stand-in's stamp on `segments/` for an old one.

**Fix.** Every such folder waits, and the catalog's stamp is read before the catalog opens. The wait ends only on evidence: control answers, and so do most voters of each of the node's ranges, on the disks of their replicas and past their own checks.
A later incarnation's stamp with a higher count is not old, since counts grow with every start of a node, and a disk that resumes is refilled anyway.

**Two nodes at once.** The first fix had any two wait for each other. Now two go on unaided if they share no group and leave each range a majority, which is the limit that the promises set for lost disks.
Two of one group still wait for their folders or an operator. Nothing tells a missed mount from a lost volume, and a write may be on those two alone.

**What failed on the way.** An old folder at first waited two leases, as an empty one does. Its node's clean report still stood meanwhile, so `t2nodes-old_segments_pass_the_stamp.py` had a key destroyed. It now waits only while something is in the way.
Its report still stood for that time, which was [a bug of its own](waiting-node-keeps-clean-report.md).
Seed 34 of the simulation then found that a node that was evicted as it waited did so for ever, since control no longer answered it (`a_node_that_is_evicted_while_it_waits_for_its_folder_rejoins`).
Another seed had a node wait for ever for a voter that had missed a split. To have no replica yet now counts as no loss (`an_old_catalog_does_not_wait_for_a_voter_that_missed_a_split`).

**Not taken.** Letting an incarnation resume once its folder is back. That would need no wait, but has to undo a registration's mark safely through crashes, and cannot help if the stamp is gone.

**Cost.** A node with an old folder stays away while a range of its has no majority without it. If the stamps of all nodes were deleted, an operator must delete their notes too, as the log says.

**Tests.** `old_files_beneath_the_missed_mounts_of_all_nodes_cost_no_disk`, `nodes_that_miss_their_mounts_give_up_no_disk_while_control_is_down`, `disks_resume_though_their_stand_ins_have_run_on_their_segments`,
`a_stamp_that_is_deleted_on_every_node_costs_no_disk` and `two_nodes_that_share_no_group_and_lose_their_segments_at_once_refill_unaided`. Each fails without the fix and passes with it. The four scripts hold.
A node whose `segments/` was mounted while it waited exited, and now restarts (`test_a_node_that_waits_for_its_segments_goes_on_once_they_are_mounted`).
The wait for control also hung the store's `rule_11_a_witness_that_has_lost_only_its_segments_does_not_start_as_one`, whose fake member has no control. Such a member no longer waits for it.
