# A refill that waited gave its groups to a shared zone, and they stayed there

**How it showed.** Under 4+2, on seven nodes in six zones, a new disk [waited for chunks](refill-ends-without-unreadable-chunk.md) that two members could not read. After 30 s, 18 to 22 groups moved off it into a zone that had a shard of them. None had moved back 330 s after the errors ended. Where no move ended such a wait, `status` listed no problem.

**Causes.**

- The wait is reported as a fill's failure. Control took the disk for one that cannot fill, whose groups may crowd a zone.
- The leader skips planning while nothing has changed. A fill's failure is in a node's standing, which it did not compare, so it missed the failure's end.
- The cluster's status did not look at the failures of refills.

**Fix.** The cause of a wait for a source has the words `AWAITS_SOURCE`, and `can_fill` does not hold it against the node. A node reports any failure of its own first. The leader plans again when the set of nodes that can fill changes. `status` lists each failing refill under `repair-waits`.

| Option | Verdict |
|---|---|
| Keep the zones apart whatever the failure | A disk that is nearly full, or cut off, would leave its groups short of a copy |
| A field in the standing | Clearer, but it changes stored bytes |
| Report no failure for a wait | The operator would not learn the cause |
| **Fixed words in the cause** | Chosen |

**The price.** Where every move would crowd a zone, the wait lasts until the source is mended or evicted, or the object is deleted. Under 4+2, other tenants' jobs wait with it.

**Tests.** These failed before the fix: `a_refill_that_waits_gives_no_group_to_a_zone_that_has_a_shard_of_it`, `a_node_gets_its_share_back_once_its_fills_no_longer_fail` and `a_refill_that_waits_is_named_and_holds_up_no_write_and_no_other_tenants_job`.
