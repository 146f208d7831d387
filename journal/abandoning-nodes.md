# No timer accepts a possible loss; one order does

## The problem

A voter that restarts cannot know whether its disk kept what it acknowledged. Beside a voter that is dead, two histories leave the same bytes on every
disk that is left: a plain power cut, and one in which two disks went back and the dead node has the only copy of a write.

| Who waited | What ended the wait | Fault |
|---|---|---|
| Five range voters | `evict_after`, or any accepted eviction | A timer [undid an acknowledged write](bugs/short-rollbacks-and-an-eviction.md). `large-power_cut_loses_a_node` had 24 to 45% of requests fail for those ten minutes all the same |
| Three range voters, and key voters | `skip-recovery`, once for each waiting node | Three commands after `large-power_cut_loses_a_voter`, and up to a hundred in a large cluster. [A repeat skipped a later recovery](bugs/repeat-skips-later-recovery.md), and [a removed token worked](bugs/removed-token-skips-recovery.md) |
| Ranges without a majority | Starting every dead identity on an empty disk, then `rebuild-ranges` | Nobody finds that in an outage |

## What was chosen

`node abandon` names the dead, not the waiting. It sets one mark in the view, which Raft, repair, the gateways and the key ring all read.
The mark ends waits and nothing else: the node leaves by the usual departure, with its survey. A storage node that returns gets a new incarnation, because its
replicas may have applied entries that the others have overwritten since. It keeps its segments, as an old disk does.

`trust_syncs` is the same step taken by a timer of one lease, for those who ask for it. It counts only undamaged logs, and the absent node may return as it was.

### Without a leader

Control cannot commit the order that gives it a leader. A restarted voter also knows little: its checkpoint may be 20,000 entries old, so it may lack the voters' names, the setting and the removal of a token.

| Option | Verdict |
|---|---|
| A file of obeyed orders' ids on each node | It fails exactly when it matters. A repeated skip does harm only beside a rollback, which takes the file back too. It also needs a write on a disk that may be full |
| A secret from the data directory, beside the token | The operator would need a shell on a key node, in an outage |
| A checkpoint after each change of tokens, voters or settings | Another sync, and `admin-token remove` would have to wait for most voters' checkpoints |
| **Replay the log into a copy of the state, on the voter with the longest log among most** | Chosen. That log has all that was committed, and nothing new is stored. One judgement covers the token, the names and repeats |

Until the order is committed, every voter that answered holds it in memory and offers it to the next leader.
Each voter reads `trust_syncs` from its own log. One that missed the setting's end is in a minority, so it elects nobody. A majority can forget that end, so [storage nodes confirm it](bugs/voters-go-back-to-trusted-syncs.md).

### The other orders

| Order | Now |
|---|---|
| `node evict` | Ends no wait any more. It is documented to lose nothing, and an eviction that was ordered before a power cut had accepted no loss |
| `skip-recovery` | Kept: a restore needs it, and so does a cluster in the middle of an upgrade. `status` names it only there. It is judged like `abandon`, so it now needs most key voters, without whom it never elected a leader |
| `node rebuild-ranges` | Kept for nodes that run on new disks. `abandon` calls the same code for the ranges that its nodes take with them |
| `node resume`, to give up a former disk | Unchanged. That node is up, and `abandon` is for those that are not |

## Runs

Both scripts were run once more as real power cuts: the restart proof was erased, and the one command that `status` named was given under load. That was a debug build on a busy machine.

| Script | Failing before the order | Served again, from the start of the command |
|---|---|---|
| `large-power_cut_loses_a_voter` | Every request | Within 2 s. The command took 7 s, as it waits for the voter's eviction |
| `large-power_cut_loses_a_node` | 13% | Within 1 s |

## What I got wrong at first

- I took "has no lease" for "is down". Just after the voters elect a leader, no storage node has a lease, so `--zone` could have abandoned running nodes. The leader now pings them.
- I expected the lease to silence a majority that is only cut off from control. It stops their writes, but they went on answering reads: the test read a deleted object. Gateways now call no abandoned node, and a rebuild waits until every gateway knows.
- I forgot rule 5. A voter that lacks a key gives no vote while a silent voter may have it, so the order ended the recovery and still elected nobody.
- Three of my tests passed with their fix taken out. One had a checkpoint so old that no voter was waited for, one repeated the order while a voter still held it, and one read through a node with a replica. `tests/rule-removal` has all ten edits.

## What is left

- An order was lost if every voter that held it crashed before its commit. That is [fixed](bugs/crash-forgets-abandonment.md).
- Without a leader, `status` cannot know which storage nodes are dead. So it may name a second command once there is one. A command that names both kinds at once does both.
- A whole order was not timed on a large cluster. Its replay is short: 20,000 commands of ten renewals each took 0.31 s to apply with 150 nodes and 0.27 s with 1,000, beside 3,000 tenants, in a debug build.
  That leaves out their decoding. A voter that waits has also replayed its log before any order comes, and keeps the result.
