# Acknowledged writes went to files that had lost their names

**Found by** a model-run test of the promises, for segments. The test of that fix then showed the same for the Raft logs.

**How it showed.** Each node's segments were replaced by identical copies, as `rsync` does. Later writes got 200, and were gone after a restart. With the logs replaced, a kill of every node lost five later objects, and in control a later tenant. An earlier try had seen the logs survive, after a clean stop.

**Cause.** Writers keep their descriptors, and a sync succeeds on a file with no name. A look every 30 s compared only names.

**Fix.** Every `File::sync` checks afterwards that the name still leads to the same inode. So the segments, the sweep's outputs, the logs, the catalog's runs, key files and backups all have the check, and no new writer can forget it. A store that meets the error restarts, as a failed log already did. The log now opens a new file again under its final name.

**Not chosen.** A check in the store alone would have left the logs. A link count misses a file that was renamed aside. To write the file back from the descriptor would fight an operator who means to replace it, and could bring back a segment that a job has removed.

**Cost.** Two `stat` calls for each sync. The write that finds the slip fails, and the node restarts.

**An independent test then found** that a stale copy passed unnoticed if no write followed. The node vouched for the records through its descriptor, so replacing one node's files after another lost them. The look every 30 s now checks the open descriptors too (`test_a_node_fetches_what_a_stale_copy_of_its_segment_lacks`).

**Left.** Stale copies on every node of a group within 30 s are disks that all went back. The check of descriptors later [gave way to one of every file](replaced-closed-segment.md).

**Tests.** `test_writes_outlast_files_that_were_replaced_by_copies` and `test_orders_outlast_logs_that_were_replaced_by_copies` failed on 0.4.0 in all four cases. `a_sync_succeeds_only_while_the_name_leads_to_the_file` has four kinds of slip.
