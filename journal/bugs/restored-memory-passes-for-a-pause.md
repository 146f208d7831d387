# A machine that is restored with its memory undoes a commit

**No fix is possible in the protocol.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** On Raft's test cluster, two voters of three commit an entry. One dies, and the other's disk and restart proof both go back to before it. It elects a leader with the third, unasked, and the entry is gone.

**Cause.** The [restart proof](../restart-proof.md) is trusted because memory does not go back.

**Why.** Take a second history, in which the second voter was paused at the moment of the snapshot, the first died, and nothing was proposed. Both running voters have the same memory, disks and messages in the two. In the second they must serve, since a pause and a dead node are passing faults that leave a majority.

Only something outside the machine can tell them apart.

| Witness | Verdict |
|---|---|
| The clocks | A paused machine's clock may stop with it, and a step would stop a sound cluster |
| Control's counter of renewals | It shows a disk that is more than one renewal behind, and is used. A shorter rollback passes |
| The hypervisor's generation id | It would show most restores. But Linux tells a process only by an event that comes after it has resumed, and there was no hypervisor to test it on |

**Test.** `a_commit_outlasts_a_voter_that_is_restored_with_its_memory` is expected to fail. It starts a new process on the two images, in place of resuming one.
