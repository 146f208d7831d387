# Two disks that went back a second undid a write that a third had

External script: `known-two_short_rollbacks`.

**Found by** a model-run test of the manual's stated limits.

**How it showed.** Three of five storage nodes crashed, and two returned on images from just before a write. They elected a leader with the two
that had missed it, and overwrote the intact third's log when that came back.

**Cause.** Control sees a disk's age only to within one renewal, yet restarted storage voters vouched for each other.

**Fix.** They do so only once every silent voter is being evicted or drained. So a power cut that one node does not survive still ends unaided,
after `evict_after` or at once on `node evict`.

**Not taken.** Counting an evicted voter as having answered that it has no replica. Of three voters, one old disk beside a node that is only cut off
for `evict_after` would then lose a write, where the group used to wait. The rule that was built accepts no set of answers that the old one refused.

**Cost.** With one of five nodes down and two or more crashed, ranges wait for that node or its eviction. They used to serve.

**Left.** Two such disks still undo a write if the only other node that has it stays away until it is evicted.

**A suspicion that did not hold.** A log that a start had to reset is doubtful for that start only. A crash resets a log only while a snapshot is
installed. That snapshot is ahead of the log, so a majority without this replica holds all that it drops.

**Tests.** `two_disks_that_pass_the_check_of_their_age_wait_for_the_third` and `the_wait_for_a_node_that_died_in_a_power_cut_ends_with_its_eviction`,
seen to fail without the fix and pass with it. The model now also rolls two disks back with no trace, and fails on the old rule.
Three older tests relied on that rule to reach their fault, and now give the silent node up first: `everything_comes_back_after_a_crash_of_everything`,
`rule_11_an_unheard_leader_cannot_count_a_forgotten_acknowledgement` and `a_child_that_has_had_a_leader_waits_for_no_other_group`.
`the_ranges_serve_unaided_after_a_power_cut_that_one_node_does_not_survive` covers whole nodes. The script held. On real processes, five nodes
less one served 22 s after a power cut with `evict_after=20s`, and 1 s after `node evict`.
