# A node under a fast clock removed other nodes' restart proofs

**How it showed.** In one run of a test, two key voters that had only been killed waited for the dead third, as after a power cut. That run's logs were not kept, so this cause is inferred. We first looked for a moment at which a kill leaves no valid proof, and found none.

**Cause.** Each start removes the proofs that have been idle for ten minutes, and whose data directories are gone. It measured that on its wall clock. The tests share `/dev/shm` but not their mounts, and several set their nodes' clocks ten minutes or more ahead. Such a node took the proof of any other test's stopped node for an orphan. Containers that share a tmpfs could do the same after a jump of the clock.

We forced it on real processes: three voters were killed, their folders were hidden, and a storage node started an hour ahead. Two of the voters then elected no leader. With the fix they do.

**Fix.** A start notes the boot clock and the dates of the proof's files. A later one removes the proof only if it is unchanged ten minutes later by that clock.

**Cost.** An orphan takes two starts and twenty minutes to go.

**Test.** `a_jump_of_the_wall_clock_costs_no_proof_whose_data_directory_is_out_of_sight`.
