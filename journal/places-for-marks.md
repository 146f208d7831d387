# Places for marks, and the ends of broken links

**Problem.** A marked node gives up its leads, reads and clients, so it recovers, and those that took them are accused next. On 492 machines about 190 nodes were newly marked in each ten seconds.
The rule was that a third may be marked, but [no code counted the marks](bugs/marks-pass-a-third.md). All tests had 15 nodes and one set of culprits. They now have 500, and accusations that move.

The rejected options were reasoned about, and not built.

## Who gets a place

| Option | Why, or why not |
|---|---|
| Count held marks against each look's findings | After a power cut all nodes hold a mark already, so the count must also end marks |
| A held mark always keeps its place | Among three nodes, one starved gateway would hide another's hung disk for good |
| The worst third at each look | All marks could move twice a second, and each move hands over ranges |
| **A mark keeps its place for 10 s, and then yields to a dire symptom** | Chosen. At most a third are newly marked in that time |

At first a place changed hands in one step. Control then marked at most 8 of 24 stalling nodes, but in two runs 9 and 10 failed `/readyz` in one pass over them: it met both the old holder and the new. So would a load balancer. A place now stays vacant for 3 s.

A node that answers no probe is marked in any case, since its silence would otherwise count against its partners. It takes a place, and may so end another's mark, even a sick node's. That node's 30 s then begin again.
Slow further disks have places of their own. Otherwise two worn disks among six nodes would use up all.

## Whose link it is

| Option | Why, or why not |
|---|---|
| Blame the node with most links, and nothing else | One caller that misses three returned nodes has most. So have the callers of a returned zone, whose links spread thinly |
| **The same, but for 30 s a link to a returned node counts only against it** | Chosen. Control sees returns in the view, so a leader that was elected during the outage does too |
| Report every silent peer | The report would grow with the cluster, and its layout would change |

A report holds three peers, and they were those with the lowest ids. Four nodes that all miss half the cluster would then name the same three, which would have most links. So each node now names a sample of its own, and a node whose probes all fail is blamed first.
If over a third of the reports are full, nobody is blamed, as before: two zones may be cut from each other.

**Not done.** A mark for late answers still moves every lead, however many are marked, and control's own. The mark does not say whether its symptom is dire.
