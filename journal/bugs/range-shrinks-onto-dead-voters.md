# Range shrinks onto dead voters

A model-run test of the catalog found it, with `repro/open/catalog-shrinking_range_keeps_dead_voters`.

**How it showed.** Two of five storage nodes died, and a third was drained before their leases ended. Most ranges shrank to three voters, two of them dead, and stopped for good.

**The cause.** `move_to` counted every present voter as ready without hearing from it. It so logged a change that could neither commit nor be taken back.

**The fix.** Before any change of voters, the leader commits an entry and waits until most of the new set have it. `can_do_without` did that for removals already, and both now share `hear_from`.
Voters can still die in the moment after. `node abandon` now [mends that](range-lost-in-a-move.md).

**What it costs.** One more entry for each move.

**The tests.** `a_range_does_not_shrink_onto_dead_voters_that_still_have_their_leases`, in the simulation, and `test_a_range_does_not_shrink_onto_dead_voters`.
The scenario first killed two fixed nodes, and passed without the fix. It now spares the leader and tries each pair of the others.
