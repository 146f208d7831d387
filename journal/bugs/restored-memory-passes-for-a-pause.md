# A machine that is restored with its memory undoes a commit

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** On Raft's test cluster, two voters of three commit an entry. One dies, and the other's disk and restart proof both go back to before it. It elects a leader with the third, unasked, and the entry is gone.

**Cause.** The [restart proof](../restart-proof.md) is trusted because memory does not go back.

**Test.** `a_commit_outlasts_a_voter_that_is_restored_with_its_memory` is expected to fail. It starts a new process on the two images, in place of resuming one.
