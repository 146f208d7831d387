# Fewer, larger ranges

**Problem.** With seven ranges a node, each made 994 calls a second for metadata, against 600 with one. A range's reads share a round of confirmations only if they arrive
together, so many quiet ranges batch badly. And ranges never merged.

The example `calls` runs the real catalog and Raft on 20 nodes in simulated time, with 1 to 2 ms each way, every write an overwrite and `delete_grace` at 20 s. It gave 982
for the old layout, so it stands in well for the real count. One run each:

| Change, by itself | Calls a second | Raft's | `store.drop` | Kept |
|---|---|---|---|---|
| None: seven ranges a node | 982 | 702 | 13 | |
| All of a leader's ranges on the same five voters | 952 | 674 | 13 | No |
| **Larger ranges: one a node** | **594** | 326 | 4 | Yes |
| Both | 594 | 326 | 4 | No |

With the later changes to Raft and the client, one range a node gave 615, and two gave 710.

**Wrong guess.** I expected shared voters to save most of the difference. Messages travel together only if they leave in the same moment, and at 40 requests a second for each
range they seldom do. Fixed teams would also make three failed nodes stop all their ranges at once.

Those 4 calls grow with the cluster, since each range calls every holder. So a node's leaders now collect in one round: on 60 nodes with 2.4 ranges each, `store.drop` fell from 13.4 a second to 5.8. A cluster founded by 0.1.0 keeps its setting and its ranges.

**Second wrong guess.** I first chose 512 MiB, from seven ranges a node at 64 MiB. But 60 real machines with the old limit, scaled to their data, made 18 a node: 1,104 splits by size and 26
by load. That implies larger rows and emptier ranges than I had assumed, and over two ranges a node at 512 MiB. So the limit is 1 GiB. A move took 23 s at 2.6 million objects and 36 s at 5 million, with no error;
[The estimates](scaling-estimates.md) have the rest.

Two later runs of `full_range`, with sealed files, had no error. With 5 and 5.5 million objects a survey took 21 and 22 s, a move 33 and 35 s, and a failover held a write up for 128 and 162 ms. All four nodes
together peaked at 551 and 639 MB. Neither range split within two minutes of the limit being set to 1 GiB. They were probably still under it, but their size was not read, so a split at exactly the default limit has not been seen.
With the limit set below its rows, a range of 5.5 million objects split in 7.3 s with no error. The slowest write took 41 ms, and all four nodes peaked at 725 MiB.

## Merging

| Option | Fault |
|---|---|
| Move both ranges to the same nodes, then join their rows in place | Needs every replica of both to be level, so one dead node blocks it |
| **Freeze the right one, and send its rows in one log entry** | Only for ranges under 1 MiB. Chosen, as the trouble was emptied ranges |

The absorbing range moves to a fresh shelf. Its old one may be shared with the frozen range's replica, whose erasure would take the new rows along.

## Load rules

| Rule | Fate |
|---|---|
| Spreading from 1,000 requests a second | Deleted. Its gain was never measured; the rule for surges, which was, stays |
| Reading at the gateway's own replica | Only for three voters, where it gained. With five it took 14 to 20% more CPU |
| Handing over by clients' p50 or by strain, and resting for two minutes | Deleted. The one score of peers decides |
| Asking peers whether this node takes calls | Deleted |
| A survey's rests, and its one call at a time | Replaced by a low priority, and eight calls at once |
