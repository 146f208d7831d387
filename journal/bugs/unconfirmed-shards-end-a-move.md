# A move ended without a shard if too few witnesses confirmed theirs

**Found by** reading the code, beside [a related bug](returning-node-refuses-its-shard.md). No seed has shown it.

**How it showed.** A move's target still had another seat's shard of a chunk. The members answered its comparisons, but most of them failed each of its requests to confirm their own shards. The target kept the old shard, and the move ended in doubt. P1 does not list that case. Nothing was lost, since the move's source kept its shard.

**Cause.** `not_displaceable` took a failed call for a missing shard, and a fill took the refusal as final.

**Fix.** If the witnesses that did not answer could change the verdict, the chunk awaits one of them, and the fill tries again. A limit of 10 s would only have put the bug off. So the fill passes over that witness only if it has failed as a source for that long too, which is a case that P1 names.

**Cost.** The group stays closed meanwhile. Control ends such a move as it ends any other that keeps failing.

**Test.** `a_move_to_a_returning_node_outlasts_witnesses_that_cannot_confirm_for_now`.
