# A machine that is restored with its memory undoes a commit

**Fixed for a range's voter that was away for a lease. The protocol alone allows no fix.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** On Raft's test cluster, two voters of three commit an entry. One dies, and the other's disk and restart proof both go back to before it. It elects a leader with the third, unasked, and the entry is gone.

**Cause.** The [restart proof](../restart-proof.md) is trusted because memory does not go back.

**Why.** Take a second history, in which the second voter was paused at the moment of the snapshot, the first died, and nothing was proposed. Both running voters have the same memory, disks and messages in the two. In the second they must serve, since a pause and a dead node are passing faults that leave a majority.

Only something outside the machine can tell them apart.

| Witness | Verdict |
|---|---|
| The clocks | A paused machine's clock may stop with it, and a step would stop a sound cluster |
| Control's counter of renewals | It shows a disk that is more than one renewal behind, and is used. A shorter rollback passes |
| The hypervisor's generation id | It would show most restores. But Linux tells a process only by an event that comes after it has resumed, and there was no hypervisor to test it on |

**The fix.** Control refuses a restored node's next renewal, but the node voted before that. Its own clocks may show no pause, so the suspicion must be its peers'. They see in the view that a running node's lease has run out. Until it renews or starts again, they ask it for no vote, give it none, and take no entries from it. Nothing new is stored or sent, and an ordinary election waits for nobody.

**Cost.** A node that is cut off from control counts as failed in elections. So a range of three with one voter dead and another cut off has no leader until either is back. Such a follower's acknowledgements still count.

**What is left.** A restore that takes less than a lease, or goes back by less than a renewal. A peer that has no lease, or has started since the lease ran out. A key voter, whose leases need the very election. And until its renewal is refused, the restored node may still vouch for a read or acknowledge an old leader's entry.

**Tests.** `rule_11_a_commit_outlasts_a_voter_that_is_restored_with_its_memory_after_its_lease`, and the catalog's `rule_11_a_voter_whose_lease_ran_out_helps_to_elect_nobody_until_it_renews_or_restarts`.
`a_commit_outlasts_a_voter_that_is_restored_with_its_memory` is the first of those without the suspicion, and is expected to fail. Both start a new process on the two images, in place of resuming one.
