# A sweep called a chunk lost whose good copy was on a node that was down

Found by the simulation's check that no sound chunk is called lost, in one seed of over a thousand. It has no script.

**How it showed.** One copy had a flipped bit, the second was never written, and the third's node was down. The sweep reported `no-good-copy`, which leads an operator towards deleting the object.
It still did so three seconds after that node was back, when two members had the chunk.

**Cause.** Repair asked only the witnesses that were up, and kept its verdict until its next try.

**Fix.** Every other witness must say that it has no sound copy. Until then the sweep says that the chunk cannot be read, and to start any node that is down.

**Cost.** While that node is down, the sweep's blocker names only the chunk. If the node is gone for good, the runbook's steps for two disks of one group apply.

**Left.** In a second seed the group had moved on from the node that was down, so no witness had a good copy. The sweep then says `no-good-copy`, with the advice to start any node
that is down, and goes on saying so until repair's next try after that node is back. No report can be quicker than its facts, so the check allows that word until repair has tried twice more.

**Test.** `rule_3_a_chunk_is_not_called_lost_while_its_only_good_copy_is_on_a_node_that_is_down` fails without the fix and passes with it.
