# A node could not start on a tiny disk that its own metadata filled

Script: `t4space-own_metadata_stops_small_disk.py`. Found by a model-run test of the fixes for full and bad disks.

**How it showed.** Metadata filled a disk of 105 MiB, the smallest of three. Objects were deleted, and the node was killed again and again. Its free space fell to nothing, and it then kept restarting, or could not open its catalog.

**Cause and fix.** It went with commit a58c6a4, the only change to the catalog or Raft between the two builds below. That commit has a full voter [take no more of its backlog than fits](backlog-ends-full-voter.md),
[keep its place in its ranges](full-voter-removed.md), and [erase a replica only as room allows](erasure-ends-full-node.md). Which of the three it took was not tried apart.

**Test.** On 7285637, the commit before, `test_a_node_starts_on_a_tiny_disk_that_its_own_metadata_filled` failed, and the script showed the fault in two runs of two.
Since then the test passes, and the script held in four runs of four, on 90, 100 and 105 MiB. In the run that was read, the node's free space never fell below 1.4 MiB.
