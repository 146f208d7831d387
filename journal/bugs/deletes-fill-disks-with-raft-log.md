# Deletes fill full disks with Raft log while a node is down

Found by a model-run test of full disks. Script: `t9disks-deletes_fill_raft_log_with_a_node_down.py`.

**How it showed.** Data filled three disks of 256 MiB, and one node was stopped. After about 16,000 deletes of 1,000-byte names, another ended with "cannot write the Raft log", and reads timed out until the stopped one was started. No data was seen lost. With all three up no node ended, but one came down to 452 KiB free.

**Cause.** The log's file is due for a rewrite at 16 MiB plus four times its live part, which can be more than the headroom. Only a voter that its range can do without [frees its log sooner](dead-log-leaves-voter-too-full.md), and deletes are always admitted. The live part can reach 64 MiB, so larger disks may be open to it too.

**Tried.** Both attempts let a voter that its range needs call `shrink_log_to` too, in the catalog's `server/space.rs`.

- Under a quarter of the headroom free. That is too late: a node still ended, in the script and in the test.
- Under half the headroom free, if the file is larger than that half. The script held in 9 of 9 runs, and the test passed 7 of 7. But two nodes shrank their logs late, one with about 4 MiB left, perhaps because a purge waits until the rows in memory fit. A leader that purges can also leave the stopped voter in need of a snapshot that does not fit on its full disk, which was not tested. And `a_full_voter_takes_deletes_while_another_awaits_a_snapshot_that_does_not_fit` failed: a PUT was taken, probably as its full voter had freed its log. So this was undone, but it is the place to start.

**Fix.** With [the ledger](../space-ledger.md), the logs of every voter shrink as its volume fills, and entries that do not fit are refused.

**Tests.** `test_deletes_end_no_node_on_full_disks_while_one_is_down` was an expected failure, and passes unchanged. `a_log_stays_within_a_volume_that_is_far_smaller_than_its_usual_limits` is new.
