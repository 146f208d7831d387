# Ranges keep their zones at every step

**The problem.** The manual says that a cluster in three zones survives the loss of any one. Control's placements mostly did, but four scripts lost a range with one zone, and two of them lost writes. Control checked zones only when a range grew, and the leader never did.

**The check came first.** The simulation now looks at each leader's voters ten times a second, and fails if a range that would outlast a zone stops doing so. It allows that only after an operator has given a voter up, or when a leaving voter's zone has no node left. The scenarios `ranges_outlast_a_zone_at_every_step_*` draw joins, crashes, drains, evictions and splits.
Its first form read control's directory, and failed on the old code for the wrong reason too: in a change, the directory lists the old and the new voters together. The present form reads the leaders, and two of the three scenarios fail with the rule below switched off.

**The rule.** `ClusterView::is_as_safe` compares two sets of voters. A voter that is down counts, since it may return. One that is barred or abandoned does not.

| Who | Asks it for |
|---|---|
| Control | Each answer, and each earlier answer that it would repeat |
| The leader | Control's answer to a wish to scatter, the voters of a merge or of a calmer node, and each partial step |

Only control decides that a zone is lost: none of its staying nodes has space and has been fit within `evict_after`. The leader learns that from a goal that is less safe, so nothing new is stored or sent.

| When a voter must go before it has a successor | Verdict |
|---|---|
| Keep four voters | Two share a zone, which is the bug |
| Keep the leaving voter | Chosen for the last voter of its zone. Elsewhere a successor that is cut off would hold up the eviction, and a barred voter is of no help |
| Go to three voters in three zones | Chosen. Three bear as many failures as four. It costs one more replica to copy |
| Make the spare voter a learner | It would save that copy, but recovery assumes that a former voter leaves the group. Not built |

**The same mistake elsewhere.** The first was found by reading, and tests showed the rest.

- `place_voters` took the lightest node whatever its zone, once no node fitted the best layout. It now takes the least crowded.
- `drop_barred` left four voters after every `node evict`. That fits a recorded run in which a zone's loss just then cost nine ranges.
- A damaged replica was removed before it had a successor. It now moves to another node if the range needs its zone.
- A random test of the planner found that a range of four with a draining voter stayed crowded for good.

**What is left.** No step can keep a zone whose only voter is barred, until its successor has caught up. The same holds for a damaged replica on a node that no other can replace. The range's voters are not settled meanwhile.

**Costs.** An eviction copies up to twice as much of the catalog. A range grows from three voters to five only once both newcomers have caught up. A dead node's eviction waits, for `evict_after` at most, while the other nodes of its zone are down.
