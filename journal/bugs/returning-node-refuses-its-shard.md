# A node that returned to another seat refused that seat's shard

**How it showed.** Fresh seeds 8000228 and 8000822 failed P1 under 4+2. A node left a seat, and had not yet handed its old shards over when that seat's shard went out of reach. Then another seat of the group moved to the node. The move ended in doubt, and the node was a witness without its own shard.

Nothing was lost. The node kept its old shard, and the move's source kept the new one until the members were safe.

**Cause.** A disk has [one shard of a chunk](../shards.md#one-shard-of-a-chunk-on-a-disk), and the new one must leave the chunk no worse off. The target counted the move's source among the witnesses, so the new shard seemed to add nothing. Once the move had ended, the source no longer counted, and the same rule allowed the exchange.

**Fix.** A move's target counts only the witnesses that stay. It still keeps its old shard unless it and they have `needed` different ones afterwards.

| Option | Verdict |
|---|---|
| Excuse it in the oracle | It weakens P1 |
| The move waits until the old shard may go | A group has one move at a time, so a dead member would never be replaced |
| Allow it only if every witness has its own shard | Under 3+3, one seat that is down beside one missed write would still break P1 |
| **Leave out the member that is replaced** | Chosen. It is the decision that the node made anyway after the move |

**The price.** If the move is aborted, the old shard is gone. The witnesses have all that they had, which is at least `needed`, and the old seat's member decodes its own.

**Test.** `rule_10_a_move_gives_a_returning_node_its_new_shard_while_its_old_seat_is_down` failed P1 before the fix.

A move also ended so if [too few witnesses confirmed their shards](unconfirmed-shards-end-a-move.md).
