# `status` listed no problem while copies shared a zone

Found by a model-run test of the product as a user.

**How it showed.** One of three zones of two nodes was lost and evicted. `status` said "0 degraded" and listed no problem, though stopping either remaining zone left ranges without a majority.

**Cause.** A rebuild puts a copy in a crowded zone rather than wait, which is right. Nothing reported it.

**Fix.** `status` lists `zones-shared`, with the number of groups that have two copies in one zone and of ranges that one zone would stop. `keyfall_cluster_problems` counts it, and `KeyfallZonesShared` fires.
"Degraded" still means that a copy is lacking. The planner already moved both apart once a zone was back, but no test had an evicted zone return.

**Tests.** `status_says_that_copies_share_a_zone_until_the_lost_one_is_back` and the scenario `copies_and_voters_share_zones_only_until_the_lost_zone_is_back`.
