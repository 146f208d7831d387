# Deletes fill full disks with Raft log while a node is down

Found by a model-run test of full disks. Script: `t9disks-deletes_fill_raft_log_with_a_node_down.py`.

**How it showed.** Data filled three disks of 256 MiB, and one node was stopped. After about 16,000 deletes of 1,000-byte names, another ended with "cannot write the Raft log", and reads timed out until the stopped one was started. No data was seen lost. With all three up no node ended, but one came down to 452 KiB free.

**Cause.** The log's file is due for a rewrite at 16 MiB plus four times its live part, which can be more than the headroom. Only a voter that its range can do without [frees its log sooner](dead-log-leaves-voter-too-full.md), and deletes are always admitted. The live part can reach 64 MiB, so larger disks may be open to it too.

**Open.** `test_deletes_end_no_node_on_full_disks_while_one_is_down` is expected to fail.
