# A slow spell in the crowd

**Problem.** On 492 machines a passing fault left the cluster slow until the load ended. Calls for each request rose by half, and pings most of all. A try on machines takes eleven minutes to set up, and [the model](crowd-model.md) had only faults that last.

**What the model gained.** `--for` ends a fault: slow machines (`--slow`) regain their speed, frozen ones thaw, and killed ones restart on their disks and greet their peers again.
With `--probes`, nodes send their real probes, and control's real `LimpJudge` and `Congestion` mark nodes and limit the gateways. With `--judgements`, each failed write costs a judgement.
A run passes if, from 15 s after the fault, no request fails and each makes at most 1.3 times its calm count of calls. Probes are not counted.

## The counts before the fix

`bench/crowd slow-spell` leaves all machines a quarter of their speed for ten seconds. Each gateway has 42 requests a second, and only those for about five ranges are simulated.
For 1,000 nodes, add `--nodes 1000 --ranges 286 --reads 33200 --writes 8800 --slice 64`. Each size ran once, with seed 1, with [the marks capped](places-for-marks.md).

| | 500 nodes, calm | 15 to 20 s after | 1,000 nodes, calm | 15 to 20 s after |
|---|---|---|---|---|
| Not served | 0 | **100%** | 0 | **21%** |
| Calls a request | 4.9 | **20.9** | 6.0 | **15.8** |
| Pings, a second a node | 1.1 | 20.7 | 0.7 | 9.0 |
| Calls to relays | 0 | 3.1 | 0.8 | 2.1 |
| Reads through a leader | 0 | 5.2 | 0 | 1.9 |
| Commits sent | 0.3 | 1.8 | 0.2 | 0.9 |
| Judgements | 0 | 2.8 | 0 | 1.1 |
| Raft's calls | 1.9 | 3.3 | 1.3 | 2.1 |
| The busiest CPU | 71% | 96% | 75% | 96% |
| Marked, at most in the whole run | | 94 | | 95 |

So both stay collapsed, and capping the marks is no cure. Control's limit fell to 3 requests at each gateway, and had risen to 46 again while the ranges still failed. Each run takes about five minutes in the dev profile.

## First tries

Each ran once on the preset, and the figures are of 15 to 20 s after the spell.

| Change | Not served | Calls a request | Pings, a second a node | Marked at most, and new leaders, in the whole run |
|---|---|---|---|---|
| None | 100% | 20.9 | 20.7 | 94, 90 |
| A direct call stays open past 250 ms, until all its voters are silent | 97% | 20.1 | 20.4 | 76, 69 |
| **A late relay is judged by its score, and `until_silent` sends no ping** | **26%** | **12.8** | **8.7** | **30, 16** |

With `--probes false --warm-up 2 --faults-at 5 --seconds 35`, the machines have more room, and no marks or limit. All four of these runs had recovered 15 s after the spell.

| Change | Calls a request, in the 5 s after the spell | Pings, and commits sent, a second a node then | Failed, of 34,362 |
|---|---|---|---|
| None | 18.4 | 17.3, 1.5 | 8,172 |
| A direct call stays open past 250 ms, until its leader is silent | 18.7 | 17.6, 1.6 | 8,122 |
| The same, until all its voters are silent | 19.0 | 17.5, 1.6 | 8,326 |
| **No ping from `until_silent`** | **12.9** | **6.5**, 1.6 | 7,464 |

- **Keeping the direct call gained almost nothing here.** The likely reason is that a gateway has about one direct call to a range at this size, and relays everything after the first trouble. It was not tried on 25 nodes, where a commit is seen to arrive twice.
- **Over half of the pings go to relays.** Without them the cluster begins to recover, though too late to pass. With 50 of 1,000 nodes frozen under a hot key, no request failed, and read p99 was 1,167 ms against 1,114.
  A score takes 300 ms or more to call a peer silent, where a ping takes under 100.

The tests run 100 nodes with more room, which recover from a spell and from the return of killed nodes.

## The cause, and the fix

The plan ranked six loops, and each was real. But with all of its fixes for calls in place, a hundred nodes still served nothing. A count of what reached the busiest machine showed why.
Its queue was ten seconds long, and nearly all of that had expired. Dropping a call costs about as much as serving it, and callers kept sending, since a silent peer was only asked last.
Budgets for each pair of nodes cannot help, because in a large cluster a pair has under one call a second.

So **a peer that has left a probe unanswered gets only probes.** Those are at most 250 a second from the whole cluster. The consensus lane is exempt, since it has its own queue.

## What each change gains by itself

Each ran once with seed 1, on 100 nodes of 0.2 cores (the test's case), before the queue for judgements. The spell ends at second 16.

| Change | Calls a request, calm | In the spell | Not served, 20 to 25 s | 30 to 35 s |
|---|---|---|---|---|
| None | 5.5 | 16.0 | 100% | 99% |
| A slow direct call stays open | 5.4 | 15.8 | 100% | 99% |
| A relay is judged by its score, with no probes of its own | 5.4 | 16.9 | 100% | 100% |
| The answer to a hedge's loser counts as a sign of life | **4.6** | 16.1 | 100% | 100% |
| A budget for probes of peers that have not failed | 5.5 | 16.0 | 100% | 99% |
| **No tries at a stalled peer** | 5.5 | **10.1** | **14%** | **0** |
| All five | 4.6 | 9.6 | 4% | 0 |
| The first four, and no judgements at all | 4.6 | 16.8 | 100% | 37% |

- The open call shows on 25 real processes with slow commits: the leader took 0.8 commits for a write, from 1.4 to 1.7.
- Judging relays by score shows in larger crowds. On 500 nodes, beside the other changes, the spell had 11.7 calls a request against 16.0. Under a hot key on 1,000 stalling nodes, pings fell from 5.5 to 0.2 a second a node, and read p99 from 316 to 190 ms.
- The budget never binds in the model, whose gateways call only a few ranges. On machines a node sent 52 to 75 pings a second, and the budget allows five.
- Leaving stalled relays out too cut what 25 nodes left unserved, 10 to 15 s after a spell, from 26, 43 and 25% to 14, 10 and 14% (three seeds).
- Refusing requests for a silent range saves their chunks and their places at the gateway, which the model lacks. It costs some that would have been served late: on 500 nodes, 1.8% from 10 to 15 s after the spell.

**Cost.** A silent relay is passed over after 300 to 400 ms, where it took under 40, and its test says so now. With a hot key's leader and 49 other nodes of 1,000 frozen, read p99 rose from 1,204 to 1,368 ms, and the slowest thousandth of writes from 1,477 to 1,957.
After a range has returned, new requests can get 503 for up to 1.3 s more, until the overdue one has its answer.

With all of them, `bench/crowd slow-spell` passes on 500 nodes, with 4.25 calls a request against 4.34 before the spell. On 1,000 it has 5.02 against 5.16, and serves all from 10 s after the spell. [Machines](recovery-on-machines.md) recover too.

## Tried, and left out

| Change | Result |
|---|---|
| A voter with no leader holds a call for 500 ms | On 25 nodes, 25, 35 and 22% unserved against 26, 43 and 25%. Beside the rule for relays it gained nothing |
| A slow relayed call keeps its range relayed | Alone it left 12% unserved after 25 s, from 100%. Beside the rule for stalled peers it gained nothing |
| A peer counts as stalled after 200 ms, not 1 s | 37.4% of the whole run unserved became 36.4% |
| A gateway does not relay for itself once a relay has shed its call | No difference |
| Refusing after 2 s, as planned | Not built. A waiting request makes no calls now, and a slow failover would give errors |

A run's calm seconds now end one second before its fault, since a request that is under way as the spell begins can fail in it.

## What the model lacks, and wrong guesses

- The first preset had the whole reference load, by Zipf's law. Hundreds of thousands of requests then wait, and the run was given up. A slice of that load saturated the busiest machine before any fault.
- The calm count falls for half a minute, from 5.2 to 3.8 on 500 nodes, so the bar of 1.3 is lenient.
- Reports reach control at once and for free, and an idle link costs nothing. There are no chunks, so repair's comparisons and moves are missing.
- Five killed and two frozen nodes that return after 15 s cost no request on 500 nodes, without probes. So the model does not show the trigger that the machines did.
- **A node whose probes wait over a second counts as answering none,** and its mark has no cap. In a spell at a tenth of their speed, 71 and 76 of 100 nodes were marked. They were 34 once the nodes answered again.
