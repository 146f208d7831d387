# `node resume` left out a disk that was still starting

A model-run test of the promises found it.

**How it showed.** The order came while an evicted node started, and only some of its disks were up. It exited 0, the others stayed evicted, and `status` showed no problem.

**The cause.** An order for a running node skipped each disk that was sent away and was down, as that may have failed. Control cannot tell such a disk from one that is starting. Two earlier fixes had each added one exception.

**The fix.** From format 7 the order skips no disk. One that is down then counts as having left for its silence. If it is evicted, it rejoins as it starts. If it is still leaving, it goes on leaving until it is fit again. So a dead or removed disk never becomes a member.

**What was not chosen.** Control could refuse the order while a disk is down, but a removed disk is down for good. It could wait for the start, but no limit fits every disk.

**The cost.** A failed disk that an operator evicted rejoins if it works again after `node resume` of its node, as it already did if the node was stopped. `node evict` of that disk keeps it out again. Before format 7 the order must do what 0.3.0 does, so the bug lasts until the format has risen.

**The tests.** `a_disk_that_starts_after_its_node_was_resumed_rejoins_then` failed before the change. `a_dead_disk_goes_on_leaving_though_its_node_is_resumed` guards the other side.
