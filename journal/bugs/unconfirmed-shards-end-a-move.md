# A move ends without a shard if too few witnesses confirm theirs

**Open.** It was found by reading the code, beside [a related bug](returning-node-refuses-its-shard.md). No seed has shown it.

**How it shows.** A move's target still has another seat's shard of a chunk. The members answer its comparisons, but most of them fail each of its requests to confirm their own shards. The target keeps the old shard, and the move ends in doubt. P1 does not list that case.

Nothing is lost. The move's source keeps its shard until the members are safe, and the target takes it once they confirm.

**Cause.** `not_displaceable` takes a failed call for a missing shard, and a fill takes the refusal as final. The fill should try again, with a limit, since a move keeps its group closed.

**Expected failure.** `a_move_to_a_returning_node_outlasts_witnesses_that_cannot_confirm_for_now`.
