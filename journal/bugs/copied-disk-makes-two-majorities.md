# A node and a copy of it each make a majority

Open. What [the fix for pair reads](stale-pair-read.md) left; found by reading it, then shown on real processes.

**How it shows.** Two of three storage nodes are cut off from control and the third. A copy of one's disk is started, hears from both peers, and takes an overwrite with the third.
The original then answers with the old value. The test uses a lease of 60 s, since the original serves only until its lease ends.

**Cause.** Control refuses a copy only if it can reach the original, and peers do not refuse a node's older start.

**Test.** `test_a_copy_of_a_running_nodes_disk_causes_no_old_answer`, seen to fail. A first form read through the original's peer, which had learnt the copy's address and answered 503.
