# New nodes got nothing from full ones

External script: `store-full_cluster_cannot_grow`. Found by a model-run test of the store.

**How it showed.** Three empty nodes joined three full ones. They got no groups, and every PUT was refused.

**Cause.** Evening out took its sources from the nodes that can receive.

**Fix.** Any fit, filled node can give, and full ones go first. A disk that fills during its refill gives up its unfilled groups, however few nodes can take them.

**Cost.** A full node may end a little below its share, and gets that back once it has room.

**Test.** `full_nodes_give_groups_to_new_ones_and_get_none` and `a_disk_that_is_too_small_for_its_refill_gives_up_its_unfilled_groups` failed without the fix and pass with it. The script holds.
