# A range that changed its voters could be lost with one zone

A model-run test of the promises found four cases, with the scripts `ranges-half_done_move_crowds_a_zone`, `ranges-split_leaves_a_limping_zone`, `ranges-growth_stops_at_four_voters` and `ranges-eviction_drops_a_voter_with_no_successor`.

**How it showed.** After a slow move, a split beside a limping node, a new node's crash or an eviction, one zone had half of a range's voters or more. Its loss stopped the range, and in the first two cases took over 200 acknowledged writes. In one, every node was settled.

**Cause.** The leader gave a vote to whichever newcomer had caught up, and dropped a dead leaver, without a look at zones. Control scattered a range without knowing its voters, and preferred a crowded zone to a limping node.

**Fix and cost.** See [the decision](../voters-and-zones.md).

**Tests.** The simulation's `ranges_outlast_a_zone_at_every_step_*` and every seed, the catalog's `zones` tests, and control's `range_zones` tests.
