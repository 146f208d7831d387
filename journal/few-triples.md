# Three groups to a triple

**Problem.** The 1,500 groups of 150 nodes were on about 1,500 triples of nodes. Eight nodes that fail together then include a whole group 14 to 15% of the time.
The odds follow the number of triples. But a node's groups can be copied only from the others in its triples, at 64 MB/s each, both when it is lost and when a job relieves it.

All figures are from the real planner, in `cargo run --release -p keyfall-control --example growth` and the job model of [one finish line](one-finish-line.md). None is from machines.

## How many groups to a triple

150 founders. The rebuild is arithmetic: the time that the median node's busiest partner needs to send its part of 800 GB. The job is 12 GB a node with stragglers, over twelve seeds.

| Groups to a triple | Triples | Odds for eight nodes | Rebuild | Job, mean (worst) |
|---|---|---|---|---|
| 1, dealt as in format 4 | 1,500 | 14.1% | 10 min | Not run |
| 1, avoiding repeated pairs | 1,500 | 14.1% | 7 min, set by the targets | 30 s (32) |
| 2 | 750 | 7% | 7 min | 31 s (37) |
| 3 | 500 | 5.0% | 10 min | 32 s (40) |
| **3, and relief spares its sources** | 500 | 5.0% | 10 min | 31 s (35) |
| 5 | 300 | 3.0% | 17 min | 39 s (44) |
| 5, and relief spares its sources | 300 | 3.0% | 17 min | 37 s (42) |
| 5, and partners that are behind send too | 300 | 3.0% | 17 min | 33 s (42) |

Five was the first choice, and the test of relief failed with it. A triple whose second member is behind too has one source for all its groups.
Three costs a job about 3%. Against the old deal it costs the median rebuild nothing, because that deal already gave some partner three groups. The worst node's takes 21 minutes, where it took 14.
A loss is rarer but three times as large, so the mean of lost data is the same.

## Keeping triples few

Each move changes one member, so single moves make new triples. Evening out now moves up to three groups of a triple together, and prefers a triple that exists.
Each cell has the fullest node's old data over the mean, and the triples.

| History | Format 4's deal and growth, single moves | Splits, single moves | **Splits, threes** | The same, with a budget |
|---|---|---|---|---|
| 5 to 100 at once | 1.33; 954 | 1.00; 279 | 1.00; 269 | 1.00; 269 |
| 5 to 100, one by one | 1.33; 531 | 1.00; 346 | 1.00; 398 | 1.00; 397 |
| 6 to 150 at once | 1.67; 1,465 | 1.02; 470 | 1.02; 692 | 1.04; 640 |
| 6 to 150 by threes | 1.67; 934 | 1.02; 552 | 1.02; 624 | 1.02; 601 |
| 120 to 150 | 1.00; 1,002 | 1.00; 1,068 | 1.00; 400 | 1.00; 400 |
| 150, of which 50 are replaced | 1.00; 1,490 | 1.00; 1,488 | 1.00; 500 | 1.00; 500 |
| 180 to 150 by threes | 1.00; 1,798 | 1.00; 1,799 | 1.00; 1,108 | 1.06; 644 |

The first two columns already prefer existing triples, and let one have a quarter of a node's groups. The others allow 15%, since a quarter left partners with up to a third of a rebuild.
After twentyfold growth the busiest partner still sends 8 to 13% of the median node and up to 21% of the worst, so such a rebuild takes 16 to 26 minutes, or 43. In a grown cluster of format 4 it took 10 to 19.

**The budget lost.** Beyond twelve triples a node, it made a new triple only for three groups or for a node 8% over its share, and drains joined existing triples. It helped only a cluster that shrinks,
and gave up exact evenness, which sets a job's time. The commit "Found and move groups three to a triple, with a budget of triples" has it.

**Rebuilds still scatter,** each group to another node, because that is quickest. The node that replaces the lost one gathers them again. At first it did not, and 50 replacements left 926 triples:
a taker gave away a group in which it was one of the old pair. It now prefers the group whose other two members have several thirds.

**Servers with several disks** are founded with one, and the others join. Evening out prefers a disk of the giver's own node, so whole servers stay in few triples too:
30 servers of six disks keep their 100, where they had 164 without the preference. A server that joins later is placed by its disks alone.

**Size.** The view of 1,000 founders has 153 KB. By arithmetic, 150 servers of 12 disks have 12,000 groups, in about 250 KB.
