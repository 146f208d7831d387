# Relays for a crowded range

**Problem.** On 995 one-core machines 59% of requests failed. Nothing bounded how many gateways called one range. One call from each is half a second of its leader's core, which is all the patience that Raft has.
The range then could neither keep a leader nor split. All other figures here are from [the model](crowd-model.md) or its prototype, and none from machines.

## Options

In the prototype, on the busiest of a young bucket's 32 ranges:

| Remedy | Failed | Read p99 in the last 10 s, ms |
|---|---|---|
| None: surge mode, spread reads, and followers that combine writes | 98% | |
| Retries bounded by the cluster's size | 94% | |
| Raft's messages go first | 75% | |
| An earlier surge mode | 98% | |
| 1,024 ranges from the start | 41% | |
| One call at a time from each gateway | 0.2% | 4,874 |
| The range grants a pace | 0 | 1,635 |
| **At most √N relays** | 0 | 35 |

Only merging across gateways is both stable and quick. In today's model on 1,000 nodes, the old code failed 98% of the young bucket's requests, 99.9% of a hot key's and 98% of ascending names' (at 0.6 cores).
With relays none of the first two fail. The third is past a range's capacity at 0.6 cores: it commits 5,700 of 8,000 a second, and refuses the rest. **So that preset gives machines a whole core.**
The whole reference load on 32 ranges had no failure, and a p99 of 48 and 75 ms in seconds 10 to 15. On one range, 28% were refused over 32 s, none in the last 4, and none failed otherwise.

## Choices

- **Who is crowded depends on N.** The prototype relayed from 500 requests a second, and whenever a gateway had no recent grant. On 150 nodes that would put many ordinary reads behind one machine.
  The limit is now 400,000 / N, and 512 / N calls need no grant. The reference preset makes under 0.05 relayed calls a second a node. On 30 nodes with 6,600 requests a second on one key, relays cost 12 ms at the median (20 against 8 on 24 nodes), and take the busiest CPU from 46% to 15%.
- **A probe tells a silent relay from a slow one.** The patience for it is half the time that the call has taken.
- **A relay needs its caller's view.** A paused relay with an old view might read from abandoned voters. Its lease would show that only by its own clock.
- **The gateway keeps the highest recent rate,** and halves it each second. That replaces the prototype's rule that only a leader may lower the count.
- **Load splits stay at 300 requests a second.** On 1,000 nodes for 30 s, read p99 was 67 ms at 300, 64 at 1,000 and 30 with no splits. In the last 15 s writes took 14 / 32, 22 / 36 and 28 / 47 ms. Splits cost once, and then gain for good.

## What failed on the way

Most showed under 30,000 ascending writes a second on 1,000 nodes, or 8,000 on 300 nodes of 0.3 cores. Several remedies went in together, so their gains are not known apart.

| First try | What happened | Now |
|---|---|---|
| Pass over any relay that this gateway scores badly, down to itself | 2,800 calls a second at the voters; 260 commits a second at worst | All gateways choose among the same three, and scores only order them |
| The count of relays follows the rate at the range | The range sees only what gets through, so a few relays were buried. Refusals had a p99 of 0.5 to 5 s | A relay that is backed up or refusing asks for all: 10 ms in six of seven seeds |
| That relay instead estimates the rate from its own share | No better, and two of five seeds were worse | Dropped |
| A gateway has three commit calls under way | The backlog hid in gateways, and refusals took up to 9 s | 64 when relayed, so that the relay sees it |
| A relay refuses only newcomers | It took in seconds of work before it knew the range's pace; 17 to 1,551 commits a second, of 2,700 | It sheds its newest once it knows. Together with the next row: 2,100 to 2,700 |
| Commits are sent again after 700 ms, and around a leader that seems silent | A crowded leader can log each several times | 3 s, and no way around but another relay |
| A relay whose voters all seem silent gives up at once | A merely slow range seems silent too, and reads failed | Callers move on after 4 s without any answer |
| 64 KiB under way to a range | Lower latency, but 3,940 commits a second against 4,632 | 128 KiB |
| Calls of 2.3 or 4 KiB on 3,000 nodes | 7,470 to 7,700 of 8,000 a second, in some runs | At least 7 KiB: up to 9,900 |
| Any burst of 32 requests shows a surge | The end of a stall is one too, and 1.4% of the reference load was relayed | The burst must exceed a usual window |
| A split needs its peers' answers in 200 ms | One range under the whole load split once in 12 s | 1 s. Together with counting answers in a call's bytes: 30 ranges in 32 s |
| A cut is fair in each window | Ascending names in a backlog looked fair, and the move took commits to 563 a second | The share must not drift either. Such a split is now rare, but still occurs |

## Tests

Each of these was seen to fail with its rule switched off: a read joins no call that has left, a relay needs its caller's view, a silent relay is passed over, and a slow one is not hedged.
The test of a gateway that reaches only relays failed in 4 of 12 runs before callers moved on from a relay that is cut off.
With every call of the other range tests forced through a relay, 95 of 96 passed. The other evicts its own gateway, which no relay serves.

**Still open.** A relay that is cut off from its range costs each caller 4 s, every 30 s. A crowded leader stays saturated, since each relay sends its next call at once: 59 ms for a hot key's read on 1,000 nodes.
In the first seconds of an overload, a refusal can still take over 4 s.
