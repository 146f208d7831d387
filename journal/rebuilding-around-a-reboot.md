# An early rebuild must fit, and a node that returns keeps its copies

**Problem.** A job has a down node's groups moved after a tenth of `evict_after`. That had two costs.

- A zone outage during a job of 180 KB filled the other disks, and 39 to 49% of another tenant's writes were refused (`large-zone_outage_fills_the_disks`). Nothing checked that the rebuild fitted, and a store lifted its 95% limit while any job was open.
- A node that rebooted had 2.0 times its data sent (`large-reboot_copies_the_node_twice`). It dropped its copies as a former member, and evening out then gave it other groups.

| Question | Options | Chosen, and why |
|---|---|---|
| What to do where it does not fit | End the job on two copies, with the absent disks outstanding; rebuild as much as fits; rebuild nothing until `evict_after` | The last. The first breaks P4. A part of a rebuild gains the job nothing |
| How control knows what fits | Sizes by group from each node; the mean size of a group, from the loads that the leader has anyway | The second. Cohorts differ in size, so it can err, and the store's own limit then ends the moves. Each target keeps a tenth of its disk, which is where the alert for a filling disk begins |
| The store's limit during a job | Lift it only for an eviction; keep it | Keep it. A lost zone that does not fit would otherwise stop the clients and still not end the job |
| How a node keeps its copies | Delay every drop by a timer; never rebuild early; have control name the groups that are due back | The last. A timer does not make control choose the same groups, and without the early rebuild each job beside a dead node is longer by a rebuild |
| Which member gives way | The heaviest; the one that took the place | The one that took it, unless another leaves the zones further apart. Placement is then as before, so nothing else moves |

The list of groups that are due back is only a hint. The node still offers its copies at once, sweeps them, and fills as any target does, which fetches only what it lacks. Moves that have not ended when it returns are given up.
The list is dropped when the node is evicted, sent away, on another disk, full or failing to fill.

**Cost.** A job whose rebuild would end between 95% and full now waits for space, and `status` says so. The copy away is still made: 1.0 times the node's data.

**Not done.** A node that returns after its eviction still erases everything. A certificate may list its disk as outstanding for a destroyed key, and only the erasure ends that.
To keep the other segments it would have to prove a clean walk for every key that was destroyed meanwhile.

## Results

| Script | Before | Now |
|---|---|---|
| `large-zone_outage_fills_the_disks` | The other zones filled, and 39 to 49% of writes were refused | From 69% to 73% full, and none of 549 refused |
| `large-reboot_copies_the_node_twice` | 2.0 times the node's data | 1.11 and 1.10 at first, against a limit of 1.1. Then 1.02, 1.03 and 1.03 |

**The wrong guess** behind the 1.11 was that it is enough to keep other groups off the returning node. But one taker gave its groups back before the next, and evening out then copied whole groups
between the takers. Control's test had missed that, since it ended all moves in step. Returns that have yet to start now count in the balance, and the test ends moves one by one: it saw seven extra moves without this.

**Tests.** Without the check of space, `a_job_has_a_zone_rebuilt_early_only_if_all_of_it_fits` and `an_early_rebuild_does_not_fill_the_one_node_that_keeps_the_zones_apart` fail. If the node drops its copies,
the scenario `a_node_that_returns_during_a_job_keeps_its_copies_and_fetches_only_what_is_new` does. No test has the store's limit during a job; `test_a_rebuild_leaves_space_for_clients` has it without one.

## Shards are not rebuilt early

Once new clusters had the code 3+3, `large-reboot_copies_the_node_twice` sent 2.90 times the node's 31 MB, against 1.07 times 43 MB with copies. Nothing went back, but each shard is decoded from three others.

| Option | Cost |
|---|---|
| Leave it | Each reboot of over a minute during a job sends three or four times the node's shards |
| Rebuild a down node's shards only from `evict_after` on (chosen) | A job beside a dead node copies its own share of shards after `evict_after`, not before. That is at most nine minutes later, by default |

A sick node that is up is still relieved early. `a_job_has_a_down_nodes_copies_rebuilt_early_but_not_its_shards` fails without the change.
