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

A node that answers no probe was at first marked in any case, since its silence would otherwise count against its partners. In an overload that is every node: 93 of 100 in the crowd.

| Option | Why, or why not |
|---|---|
| Keep probes open for longer, so that late answers count | It moves the bar, and gives no bound. Handshakes after a power cut can outlast any timeout |
| Mark nobody if over a third are silent | The sound nodes would find most partners silent, call themselves sick, and fail `/readyz` |
| **The cap holds for all. While over a quarter are marked for their answers, no node calls itself cut off** | Chosen. It needs no new field in the view. `status` names the silent nodes that have no mark |

The rule that `/readyz` passes again once half are marked is gone with that. So where all nodes are silent, an arbitrary third now fails it, and before none did.
Slow further disks have places of their own. Otherwise two worn disks among six nodes would use up all.

## Whose link it is

| Option | Why, or why not |
|---|---|
| Blame the node with most links, and nothing else | One caller that misses three returned nodes has most. So have the callers of a returned zone, whose links spread thinly |
| **The same, but for 30 s a link to a returned node counts only against it** | Chosen. Control sees returns in the view, so a leader that was elected during the outage does too |
| Report every silent peer | The report would grow with the cluster, and its layout would change |

A report holds three peers, and they were those with the lowest ids. Four nodes that all miss half the cluster would then name the same three, which would have most links. So each node now names a sample of its own, and a node whose probes all fail is blamed first.
If over a third of the reports are full, nobody is blamed, as before: two zones may be cut from each other.

## Whether a mark moves leads

A mark does not say whether its symptom is dire, and an overload shows as late answers or as none. So both kinds leave the leads in place while over three nodes have such a mark, and over a tenth of those in the other zones.
The node's own zone is left out, since load strikes all zones alike: a zone with a lossy uplink still gives up everything. A slow disk, broken links and sickness move the leads as before.
A leader that really takes no calls is replaced by Raft, and one that stalls by `succession`, which has damping.

Control's leader follows the same rule, and also stays while its limit on requests is in force. A leader that dies still takes that limit with it.
