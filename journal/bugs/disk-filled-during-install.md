# A disk that fills during a snapshot's install restarts the node

Script: `t4space-disk_filled_in_install_restarts_node.py`. Found by a model-run test of the fixes for full and bad disks.

**How it shows.** Another program took all the space that came free for a second, while the node installed a snapshot of 47 MiB. The node restarted once, in three runs of four. No read failed. A disk that was filled only once did no harm.

**Cause.** The install counts on the space of each spool file that it frees (`raft/src/replica/snapshot.rs`), and any install that fails stops the host. It would have to wait for room instead.

**Open.** `test_a_disk_that_fills_during_an_install_ends_no_node` in `tests/clients/known_issues` is expected to fail. It did in three runs of three.
