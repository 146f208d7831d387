# One full node kept a dead one in the cluster

External script: `store-full_node_blocks_eviction`. Found by a model-run test of the store.

**How it showed.** Of six nodes one was full and one dead. The dead one stayed `evicting`, so a leaked key was not destroyed, and nothing named the full one.

**Cause.** A range wants five voters. With no room for a fifth, it kept the dead one.

**Fix.** A leaving voter that is down or sick is dropped even with none to replace it, while three remain. The range grows again when a node has room. Until then its voters are not settled, and their blockers name the nodes that are down, sick or full.

**Cost.** After a fifth node joins, the nodes are settled only once every range has five voters.

**Test.** `a_dead_voter_goes_though_the_only_node_that_could_replace_it_is_full` failed without the fix and passes with it. The script holds.
