# A write counted a copy that its member had forgotten

Found by a model of the rules for groups, and then shown in the simulation.

**How it showed.** A member acknowledged a copy, crashed, and started on a disk that had gone back by less than a renewal. It compared the group with both others, found nothing to fetch, and was settled. Then the write's second copy arrived, eight seconds late, and the write was acknowledged with one copy. Nothing knew of that until the next comparison, so a move could miss the chunk, and one more fault could lose it.

**Cause.** A comparison waits for writes of earlier epochs, but this write was of the present one.

| Option | Fault |
|---|---|
| The gateway checks each member's start before it commits | Its view may be older than the restart |
| A restarted member waits out the call's limit of 10 s before it compares | It trusts a clock, and a paused gateway outlasts it |
| **A member's start raises the epochs of its open groups** | The group's other members store their view once more, and writes that are under way try again |

**Fix.** The last. The restarted member compares at the new epoch, so the others first finish or refuse every write of the old one. A group that is moving is left alone: its epoch has risen already, and a member that kept crashing would otherwise keep its fill from ending. It begins with format 7.

**Test.** `rule_11_a_write_does_not_count_a_copy_that_its_member_forgot_before_the_next_arrived`, which found one copy without the fix.
