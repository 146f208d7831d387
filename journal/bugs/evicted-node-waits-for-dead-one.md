# An evicted node cannot rejoin beside a dead one

**Found by** a model-run test of the core.

**How it showed.** On seven nodes under 4+2, one was evicted, a second died, and the first came back. It never rejoined, the dead one was never rebuilt, and no job ended. `status` advised adding a node.

**Cause.** An evicted node erases a group only once `safe` witnesses have taken its offer, which is all six. It rejoins only once it has erased, and only it could take the dead member's seats.

**Proposed fix.** Let it rejoin as a former member, with the shards that it cannot hand over yet. Have `status` say what it waits for.

**Test.** `test_an_evicted_node_rejoins_beside_a_dead_one` is expected to fail.
