# Surges on one range, and stalls that were not the catalog's

[Relays](relays.md) have since replaced surge mode, spread reads and the followers' combining.

## A cold range

**Problem.** On 150 machines, 8,000 writes a second that began at once timed out for 20 s. Each gateway had too few
writes to batch, so the leader got a call for each. It asked for help from its followers only after four seconds, and only
if the range could not be cut, and each halving took four more.

Refusing calls at the leader would not help, since the call is the cost. Instead the leader notices a surge in 100 ms.
Gateways then keep one call under way and send it to a follower, each follower keeps one under way to the leader, and
that becomes one log entry. A surging range is measured and cut four times as often.

| One busy machine, one run each | Before | After |
|---|---|---|
| 80 nodes, 8,000 sequential writes a second, the range's five voters confined to two cores: p50 | 156 ms | 47 ms |
| The same: refused by the load tool's cap, during one stall | 215 | 783 |
| 24 nodes, 5,000 writes a second to scattered names | not run | 8 ranges 6 s after the first split, no error, p99 336 ms |

These runs came before the single entry and the fixes below. The collapse itself was not reproduced on one machine.
Relaying through nodes that are not voters would spread the calls further; it was not built.

## The stalls

On a quiet machine `bench/skew` had a median of 4 to 13 ms, and yet a p99 of 340 to 420 ms, before and after all of the
above. I suspected splits, checkpoints and fjall's syncs. But the stall came in the first second, also on tmpfs and with no
split, and a thread of the load tool was waiting in `expand_files`.

| Cause | Change |
|---|---|
| When a threaded process's table of files doubles, Linux waits for an RCU grace period. An open loop answers each wait with more connections | Nodes and the load tool grow the table before they start threads |
| The S3 listener's backlog was 128, which fits the p99.9 of 1.2 s: TCP's first retry | 4,096 |
| Read in its source: fjall frees an old memtable under the lock that reads take | We hold the last reference, and free it outside |

With the first two, 8,000 cold writes a second on tmpfs had a p99 of 14 and 27 ms, against 68 and 217 in shorter runs of an older build. The third gave 21 and 24,
so its gain is within the noise. fjall still syncs its manifest under that lock, so a slow disk stalls lookups at each flush.

**The target of p99 under 50 ms at 30,000 reads and 8,000 writes a second is not shown.** The quiet machine was not tried
again after these changes. On the busy one, with a load average of 65 to 80 on 32 cores:

| After the changes | Read p99 | Write p99 | Refused by the load tool's cap |
|---|---|---|---|
| The best of seven runs | 40 ms | 64 ms | 0 |
| The other six, one of them on tmpfs | 369 ms or worse | 377 ms or worse | 0.2 to 2% |
| Only the writes, on a cold range, on disk | | 35 ms | 0 |

Those runs stalled in their first seconds, when a quarter of the nodes' CPU went to page faults, and a few times later.
Some later stalls came about as often as flushes do, but in the one profiled run they did not coincide. Their cause is not known.
