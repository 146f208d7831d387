# A node and a copy of it each made a majority

What [the fix for pair reads](stale-pair-read.md) left; found by reading it, then shown on real processes.

**How it showed.** Two of three storage nodes were cut off from control and the third. A copy of one's disk was started, heard from both peers, and took an overwrite with the third.
The original then answered with the old value until its lease ended.

**Cause.** Control refuses a copy only if it can reach the original, and Raft could not tell two processes of one replica apart.

**Fix.** Each of Raft's calls names the starts of its two ends, and is refused if either is known to be outdated. Those who answer the copy's recovery overlap every quorum.
With five voters that is not enough: a leader that never heard the copy could count the original and one of those. So the request for clearance carries the members' starts,
a confirmation of a read now needs clearance, and a round during which a later start was learnt is made again.

**Not taken.** Having the copy wait until the original's lease has ended, which trusts clocks and slows every restart after a crash.

**Cost.** A few bytes and three read locks for each call. A voter that has just restarted confirms reads one round trip later.

Key voters open control's log before they have a start, so [a copy of one of them](copied-key-voter.md) took more.

**Tests.** `a_leader_whose_copy_has_recovered_neither_reads_nor_commits`, `a_leader_that_never_heard_a_copy_does_not_count_its_original`, and
`test_a_copy_of_a_running_nodes_disk_causes_no_old_answer` on real processes. That one used to need an answer from the old side, and now accepts a refusal.
The first two were seen to fail with the fix switched off, and all three to pass with it.
