# A disk that filled during a snapshot's install restarted the node

Script: `t4space-disk_filled_in_install_restarts_node.py`. Found by a model-run test of the fixes for full and bad disks.

**How it showed.** Another program took all the space that came free for a second, while the node installed a snapshot of 47 MiB. The node restarted once, in three runs of four. No read failed.

**Cause.** The install counts on the space of each spool file that it frees, and any write of rows that failed stopped the host.

**Fix.** A sealed store that lacks room for a run removes the draft and keeps the rows in memory. Its flush or sync is made again every 2 s, for a checkpoint too. Once 96 MiB wait, an install gets no further piece. A stop ends the wait, and is then like a crash during the install.

**Not taken.** Waiting for free space before each piece. On a disk that was filled only once, the spool's own space is all that there is, and it comes free only as the pieces are read.

**Cost.** Up to about 130 MiB of rows in memory, and the spool's space while the install waits. Each write of a run first asks for the free space. A write to the Raft log that finds no room still restarts the node, as does one to rows that are not sealed yet.

**Tests.** `an_install_on_a_disk_that_has_filled_fails_no_node_and_is_synced_later` and, on real processes, `test_a_disk_that_fills_during_an_install_ends_no_node` fail without the fix and pass with it. `an_install_waits_until_there_is_space_or_the_replica_stops` covers the wait. The script held.
