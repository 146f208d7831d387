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
