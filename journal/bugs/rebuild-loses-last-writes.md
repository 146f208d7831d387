# The runbook promised too much of a rebuild

External script: `known-rebuild_loses_writes_of_live_node`. Found by a model-run test of the known issues.

**How it showed.** Three of a range's five voters lost their disks at once, which is beyond the promised faults. Objects that were written just before
gave 404 after `rebuild-ranges`, though the runbook said that a node that was up and level loses none.

**Cause.** A leader sends promptly only to the followers that its quorum needs (`raft/src/engine/followers.rs`).

**Fix.** The runbook now says that the last second's writes can be lost. The code is unchanged: to close that window, every write would have to wait for all five voters.

**Test.** None. The script still shows the loss.

**Later.** [Every follower gets each entry at once](spare-voters-lag-at-a-rebuild.md), and a rebuild [keeps a range whole](rebuild-applies-a-split.md) whose split the survivor had only logged.

**Why the rest has no fix.** A write must be acknowledged while a minority of its range's voters is down or cut off, so those may lack it. If the others then all lose their disks, no node has its row, and no procedure can find it.
The chunks' copies do not stand in for the row: they have no version id, lock or order, and a delete makes none. To close the window, a write would have to wait for every voter, and then one failed node would stop all writes.
So the loss takes an operator's audited order, whose dry run names it.

A rebuild could also [undo a merge](rebuild-undoes-a-merge.md), and lose writes that the survivor had received.

**Expected failure.** `a_rebuild_keeps_the_writes_that_its_remaining_voter_had_not_received` shows what is left. In the simulation, the remaining voter is cut off during a write, which is `NoSuchKey` after the rebuild.
