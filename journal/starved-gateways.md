# A starved gateway adds no queue of its own

**Problem.** On machines with under half their cores, the median request took 1 to 2 s and some were refused, while a bare program's slowest took under 0.9 s. On [150 machines](where-the-time-goes.md), 11,671 requests failed at one such gateway.

## The trace

Ten nodes of ba972fe2's release build ran on one machine. One was stopped for a share of the time, in random spells, and had clients of its own. Times are the means of its stages over 23 s, in ms. One run each.

| Stopped, spells, its requests a second | The other nodes' median read | Cores used | Admission | Lookup | Chunk read | Failed |
|---|---|---|---|---|---|---|
| 60%, 60 ms, 250 | 6 | 0.27 | 25 | 36 | 23 | 0 |
| The same, on a busy disk | 129 | 0.26 | 140 | Not noted | 83 | 2,010 |
| 70%, 150 ms, 500, one core, on a busy disk | 217 | 0.15 | Not noted | 296 | 250 | 9,630 |
| 70%, 10 ms, 500, one core | 8 | 0.35 | 289 | 73 | 54 | 1,343 |

The second row is the fault: the node had cores to spare, and refused a third of its usual load. The last is a true lack of CPU, where some must be refused.

The gate lets 24 requests work, or up to 64 under the usual load. From the code, three things then go wrong at a node that stalls:

- Its requests take long for its own stalls, which the gate takes for a queue in the cluster. At 200 ms, 24 are 120 a second.
- They arrive in bursts, which look like an unusual load, so the 64 fall to 24.
- While it is crowded it forgets its usual load, so it does not recover.

Peers did mark the node as limping, after 3 to 12 s. Once they blamed its disk. An idle node would then have become sick, and been evicted.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Evidence | The lateness of a thread that sleeps, or the host's steal if that is more | A task's lateness grows with the node's own load, so an overload would open the gate. Steal alone misses quotas |
| When the gate widens | At once, on its own evidence | On control's mark: it takes seconds, and also falls on a gateway that its own clients overload |
| How far | What it has lately served, times 1.5 s, times the share that it loses | No limit: a true lack of CPU must still give `SlowDown`. By the rate admitted: that feeds itself |
| The mark | The limp that exists, with the symptom of late answers | A new one needs a new format, and would do the same |

A node counts as starved at its gate from a quarter of the time. Control marks it from 40%, if that is 30 points above the median gateway. It marks a tenth of the gateways at most, or one in a cluster of under twenty, and none while the median node's probes wait over 25 ms.
What peers find of a starved node no longer marks it beyond that tenth, nor makes it sick, unless it is dire: probes of 500 ms, syncs of 1.5 s, silence or cut links. So it keeps its votes and its sweep.

## What each change gains

| Change | Before | After |
|---|---|---|
| The gate, in the model: 400 requests a second at a gateway that stands still for 70% | Refusals | None, and each within 50 ms of a light load's longest |
| The gate, on real processes: 200 a second, stopped for 70% in spells of 150 ms | 715 failed, 312 ms in admission | 0 failed, 97 ms in admission |
| The same runs: a usual second's median read | 655 ms | 500 ms |
| The mark, in control's tests | Sick after 30 s, and up to a third marked | Never sick, and a tenth |

The real runs were one each, of unoptimised builds at a raised priority, under a load average of about 150. Both used 0.27 cores, and their lookups took 78 and 128 ms. So the refusals went, but **the median is not shown to fall,** and some wait in admission remains. The share needs two seconds to pass a quarter, and the backlog from those took five more to clear.
Steal was tested only as a parser. Nothing has run on separate machines.
