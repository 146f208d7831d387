# A key node's replica starts before it knows its incarnation

**Problem.** Control decides whether a disk is old (rule 11), but control runs on those very disks. After a restart of everything,
nobody can register until most replicas vote.

**Chosen.** The replica starts from whatever the disk holds, under the Raft layer's recovery, and the node registers afterwards.

- *An empty founder* founds the group only after every other founder has said that it never saw the cluster run. A random cluster
  id in each disk's mark keeps storage nodes out of a cluster that was founded anew after all key nodes were wiped.
- *An empty disk* accepts no replica until control has confirmed its incarnation. It joins as a learner, and votes once it reports
  every live key.
- *An old disk* keeps its old replica running until the leader has removed it.

**A wrong first plan.** The last point was at first "delete the replica as soon as control says that the disk is old". Thinking
through a restore of all three key nodes from copies taken while they ran showed the fault: each copy's counter can be behind its own
log, so all three would register, all three would delete, and control would be gone. The leader now removes one stale voter at a time,
the dead ones first, and only while a live majority remains. `rule_11_control_lives_on_when_every_voter_has_an_old_counter` covers it.

**The price.** Control's own replicas never use the clean-stop shortcut, since the record of it cannot be read before control runs.
With three voters, a restarted one needs to hear from both others. So if all three stop and one does not come back, or comes back
empty, the other two wait for `keyfall node skip-recovery`. With five voters, one may be missing.

**A view from the old replica.** Fault round 181307081 (on 88f769a) left a key node hanging. Its disk was from before both other voters were replaced.
It registered with the new ones, took its first view from its own old replica, and from then on asked only the voters that this view named. A node now
takes no view from before its own registration. My first three tests for it passed without the fix: the old disk needs a checkpoint, and the node must have had
another disk in between, or the leader brings the old replica up to date in time.
