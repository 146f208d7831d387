# The promises said that any three nodes of a 3+3 group serve

**Found by** a model-run test of the promises. Objects were written beside two dead nodes, and did not read once those were back and three others were down.

**Cause.** A write is acknowledged with five shards. If one of the three nodes that run has missed it, only two shards are in reach. No write with five shards can keep that sentence, and to demand six would fail writes beside one dead node.

**Fix.** The sentence now asks for four. That is the brief's promise: a write outlasts any minority of its six nodes. Nothing was lost, and the product is unchanged.

**Test.** None, since no behaviour changed. The script that showed it needs a fourth node, and has not been run so.
