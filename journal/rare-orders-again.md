# Rare orders of events that the first round left open

Three seeds of the simulation had failed, four weaknesses were known, and an independent check on real nodes found two more.
The first seed, a split's deadlock, is in [the restart rule](raft-restart.md).

## A first start that ends early (seed 907367)

A node lost power after control had registered it, and before it had written its mark. Its next start showed no mark, like an emptied disk, and became
a new incarnation. That looked like a false alarm only. But a later incarnation may not found ranges, so two founders hit like that would leave theirs without a majority.

| Option | Verdict |
|---|---|
| Control keeps the incarnation of a node that has never renewed | Unsafe: a founder votes before its first renewal, and may then lose its disk |
| A field in `Register` that names the earlier try | A new cluster begins at format 1, which would drop it |
| **An empty disk stores its nonce first. The next start asks under that nonce, writes the mark that it gets, and registers again** | Chosen. Control needs no change, and its counter still tells an old image |

The store had the same fault one step later: it took an empty folder at a second start for a lost one. An empty disk now gets a file there before it registers.

## A damaged copy of the audit (seed 901388)

The copy could not grow, so its voter was never settled until an operator ran `audit verify --repair`. To replace it in silence would hide tampering.
So the node renames it to `CHAIN.suspect` and fetches another, and verification goes on naming the damage until the repair.
It does so only if a peer's copy is at least as long, for the reason of D29.

## Two stand-in directories

Two members of a group run on stand-ins and are refilled, a write reaches only those two, and both get their real disks back at once. That is two lost disks.
A scenario showed something worse than the loss: the group refilled from its last member, and every node was called settled.

| Option | Verdict |
|---|---|
| Refuse the second real disk until the first node is settled | Would hold up the usual case, in which nothing was written. With three stand-ins it can deadlock |
| Let no two new disks acknowledge a write alone | After two honest replacements in turn, the group could not bear one more node's outage |
| Leave the second new disk unfilled until an operator gives up the old | Stalls every recovery from two lost disks, and misses stand-ins that came in turn |
| **A refill from fewer than two witnesses is in doubt** | Chosen. The survey names the object, the nodes are not settled, and no key is destroyed. Starting either node on its stand-in brings the write back |

So the slip costs time, as long as the directories are not erased. The object gives 503 meanwhile.

## Five voters after three failures

Left as it is. A restarted voter needs an answer from every quorum, which any three sound others give. So a range serves through any two failed nodes, and
once all voters answer, a majority with a log is enough. `rule_11_five_voters_recover_beside_any_second_failure_and_once_all_answer` states both.
A range waits only while two voters are down and a third has crashed. A write may then be on those three alone, and the third may have forgotten it, so no rule can end that wait safely.
Key nodes wait sooner, since nothing checks their disks' age before control runs. The fixed decision is about ranges.

## A commit that outlasts its right

A gateway checked the access key, or the tenant's deletion, and could then stall for any time.

| Option | Verdict |
|---|---|
| The gateway acknowledges a revocation only after its commits have ended | A range with no leader would cost the node its lease, and a paused node still wakes with its old view |
| An entry in each of the tenant's ranges before the revocation returns | Exact, but one range with no majority would hold up every revocation |
| **Each commit names its warrant, and the range's leader looks that up just before it logs the commit** | Chosen. A revocation waits for the leaders' views already. The log does not grow |

What is in a leader's log by then may still commit. The scenario tests an access key; a deletion takes the same path, and has no test of that last step.
This replaced the gateway's two looks at its own view during a deletion.

## An earlier disk in a later one's place

A node settled on a stand-in, and after a restart of the whole cluster had its real disk again. It called only earlier incarnations lost, so the other voters waited
for the stand-in's replica for ever. Any incarnation but its own is now lost.

## A repeated order

A repeat of `DELETE /tenants/NAME` deleted a later tenant of that name, since each copy of an order looked the name up anew. A tenant now remembers its last 64 orders, and
a repeat means the namesake that has it. Repeats of `--all` and of a rebuild were told apart by what they found, and are now known by the order alone.
