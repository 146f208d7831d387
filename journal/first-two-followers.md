# Committing on the first two followers, and the other waits of a PUT

**Problem.** A leader sent each entry to two chosen followers, and to the others every 500 ms. A stall of either held the write until it had been 20 ms late.

| Option | Calls a second for seven lukewarm ranges, own and shared followers | Verdict |
|---|---|---|
| Two chosen followers | 527, 349 | A commit's p99 was 44 and 45 ms on [thirty machines](thirty-machines.md) |
| Every entry to all four, each of which probes a leader after 150 ms of silence | Not built. By arithmetic, 100 more probes a second | A busy range would also double its appends and syncs |
| **All four, but the two spare ones get one append in each 10 ms, and only the best follower probes early** | 610, 452 | Chosen. That p99 was 27 to 35 ms |

A range that is written eight times a second hardly ever waits for a spare's turn. `a_write_commits_on_whichever_two_followers_answer_first` cuts off each pair in turn.
The tests' budgets of calls rose by as much as the calls did, from 550 and 370 to 633 and 473. The second became 633 too when confirmations lost their gap.

The leader is still a step with no second choice, twice in each write. Followers could answer the gateway, but only a replica that has applied an entry knows its outcome.

## Smaller changes

| Change | Why | Gain by itself |
|---|---|---|
| MD5 of a chunk over 16 KiB runs in its own task | The chunk leaves first, and the next is received meanwhile | Not measured |
| A client's call is hedged at the 90th percentile of its kind, not the 96th | A stall is mostly over by the 96th | None showed on thirty machines. In the model of crowds, lookups hedged after 30 ms did about as well |
| Lookups and small applies stay on the caller's thread while their blocks are in memory, and else start again on a disk thread | Only a catalog of under 8 MiB did so | None showed on thirty machines |

For a while such calls earned more hedges too. That broke the bound of a tenth, which a test holds, and 8% turned out to be enough.

## What it all costs on one machine

**Writes became dearer.** `DURATION=3s bench/side-by-side keyfall` and `DURATION=10s bench/reference-load requests idle_job`, on a quiet machine, in turns, without link-time optimisation.
The later commit also has the majority read, the access log, the ledger of space and the probes for limping, and their costs were not measured apart. I suspect the two further appends and syncs.

| Three runs each | 8b37ca8 | a5c13018 |
|---|---|---|
| GET 4 KiB, a second | 14,921 / 17,631 / 17,255 | 19,477 / 18,901 / 18,938 |
| GET 128 KiB | 9,822 / 9,623 / 9,803 | 10,478 / 10,059 / 10,270 |
| PUT 4 KiB | 4,772 / 6,112 / 5,971 | 5,600 / 5,309 / 5,327 |
| PUT 128 KiB | 3,332 / 3,463 / 3,187 | 3,054 / 2,891 / 2,588 |
| CPU of a read at the reference rate, ms | 1.36 / 1.32 / 1.33 | 1.27 / 1.39 / 1.34 |
| CPU of a write | 5.2 / 5.0 / 5.5 | 6.5 / 6.5 / 7.1 |
| An idle job, s | 15.0 / 15.8 / 18.1 | 15.8 / 16.3 / 18.5 |
| Its CPU, s | 24.9 / 24.3 / 26.5 | 30.3 / 25.7 / 29.9 |

Where no follower stalls, the spares' appends buy nothing. So they now [rest while commits are prompt](fewer-wake-ups.md).
