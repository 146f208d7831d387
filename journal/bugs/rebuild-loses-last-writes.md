# The runbook promised too much of a rebuild

External script: `known-rebuild_loses_writes_of_live_node`. Found by a model-run test of the known issues.

**How it showed.** Three of a range's five voters lost their disks at once, which is beyond the promised faults. Objects that were written just before
gave 404 after `rebuild-ranges`, though the runbook said that a node that was up and level loses none.

**Cause.** A leader sends promptly only to the followers that its quorum needs (`raft/src/engine/followers.rs`).

**Fix.** The runbook now says that the last second's writes can be lost. The code is unchanged: to close that window, every write would have to wait for all five voters.

**Test.** None. The script still shows the loss.

**Expected failure.** `a_rebuild_keeps_the_writes_that_its_remaining_voter_had_not_received` shows what is left. In the simulation, the remaining voter is cut off during a write, which is `NoSuchKey` after the rebuild.
