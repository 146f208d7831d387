# Ranges are led by calm nodes

**Problem.** On 150 rented machines, leaders on the worst third had a quarter of the lookups, and 43 to 48% of the slowest. Leaders were spread by load alone.

| Question | Chosen | Rejected without building, and why |
|---|---|---|
| What to measure | The share of [probes](limping-nodes.md) that wait 5 ms or more | The mean wait: a stall in 3% of calls adds under a millisecond. A node's own timer: sharper, but blind to its link, and it wakes the node hundreds of times a second |
| Who judges | Control, from five watchers, less the highest | Each caller: it calls a peer about three times a second, too seldom to tell 1.5% from 3.5% |
| How many grades | Three, with a gap between getting and losing each, changed every 10 s | A number for each node: every change would go to every node, and move leaders |
| Who leads | A restless node's load counts four times for each grade, in the same evening out as before | Always the calmest of five voters: the calmest fifth of the nodes would lead two thirds of the ranges, and not stay calm |

Each handover lowers the greater of two weighted loads, so ranges stop moving once grades do.

## The gain by itself

`bench/crowd reference --seconds 12 --warm-up 7`, in simulated time, without and with `--graded`. Both have the read from a majority, and meet the same stalls. In ms:

| Seed | Read p99 | Write p99 | Write p99.9 | Led from the restless third, of 147 | Busiest CPU |
|---|---|---|---|---|---|
| 1 | 32 to 29 | 67 to 61 | 161 to 168 | 49 to 0 | 26 to 34% |
| 2 | 54 to **56** | 89 to 81 | 226 to 252 | 49 to 1 | 25 to 29% |
| 3 | 52 to 44 | 93 to 75 | 297 to 191 | 49 to 1 | 23 to 27% |

So writes gain 9 to 19% at p99, reads less, and p99.9 nothing clear. One leader changed in the 15 measured seconds. I had expected more. A third of the gateways are restless themselves, which no choice of leader helps.

**That is the best case,** since the model is given the true grades. The real probes and grading are tested only by `a_node_with_many_short_stalls_gives_its_ranges_to_calm_ones_which_keep_them`,
whose restless node stalls seven times as often as the rest. Grades take up to a minute. Other weights were not tried. The model has no chunks, so the order of chunk reads and the sparing of new copies are unmeasured.

## Grades by chance

`a_node_with_many_short_stalls_gives_its_ranges_to_calm_ones_which_keep_them` came to fail with 5 of 20 scenario seeds. In the three that were read, a calm node had been graded. A build from an hour before passed 16 of 16, and what changed was not found.
Where about one probe in a hundred meets a stall, a node's figure rests on some 30 stalls, and 1.6 times the median is within reach of chance. A new grade now also takes five standard deviations. The unchanged test then passed with all 20.
From 28 stalls in a thousand upward the bar is as it was. The effect on real machines was not measured.
