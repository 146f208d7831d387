# An audited read in one round trip

## The problem

On 150 machines, reads under a revoked key were 6% of reads and 25% of the slowest, with a p99 of 112 ms. Their wait for the key had a p99 of 49 to 58 ms.
A quarter of it was a queue for one slot. Then one particular key node sent the entry to the voters, waited for a majority, and answered: four legs, the first and last with no second choice.

Two things had to stay. A majority of the voters has the entry before the key is out, and that holds against a caller who does not play along.

## The design

The custodian asks the voters directly. Each appends the read to its own chain, syncs its own disk, and gives a share of the data key.

**The shares.** Every voter has the tenant key, so each can deal the same shares alone. There is one pad for each largest minority, which that minority withholds: ten pads for five voters, of which each gives six.
The pads are keyed BLAKE3 of the custodian, its nonce, the key's place in the call, the whole envelope, and every voter's id, incarnation and start.

| A caller tries | Why it fails |
|---|---|
| To ask one voter again and again | It always withholds the same pads |
| To mix questions, retries, copies or custodians | Their pads are unrelated |
| To pass a read off as a sweep | Shares are only for reads, and each entry names its chunk |
| To keep a share until that voter has lost its disk and come back, or the voters have changed, or control was restored | Each of those changes a start or the set. A voter also looks at the set again after its sync |
| To hide a read behind another's id | The voter derives the id, under the same key |
| To repeat a question exactly | It gets the key that it already had. The chains have both, and a listing shows one |

Shamir's scheme would give one value in place of six. But every voter, of any release, must draw the same coefficients, and libraries take those from a random generator in an order of their own.
Replicated sharing needs no arithmetic beyond exclusive or, so the only cryptography is the library's BLAKE3. It stops at seven voters, since nine would give 70 pads each.

**One read, several chains.** Three ways were weighed, and only the last was built.

| Way | Verdict |
|---|---|
| The caller names one voter whose entry is the listed one | A caller could leave that voter out, and hide the read |
| Witnesses keep a separate log, and add to their chain only what the named voter has not | One entry a read. But it is a new kind of file that listings, certificates, drains, backups and restarts must each flush first |
| Every voter's chain has the read, and listings leave out repeats | Chosen. Verification, heads, archives and backups did not change, since each already gathers the chains of a majority |

A listing remembers its last 450,000 reads or more. A voter that takes a listing over reads the 48 MB before the cursor again. Forgetting can only show a read twice, never hide one.
The newest-first listing shows the *last* copy: with the first, a line could move behind entries that the page had not read, and the next page would have skipped those.

An entry of one read takes about 90 bytes, and four would take 360. So all shares that wait for one sync go in one entry, at 26 bytes each.
They reach the other voters every 100 ms, so that five chains do not make 25 streams of syncs.

**The former path stays** for format 4, for one voter or more than seven, for batches, and for the second opinion on a key that does not fit. A read falls back on it when shares fail, so a custodian that reaches only one key node still reads.

## Waits

`audited_reads stalls`, in simulated time: five voters, each stalling twice a second for 15 ms on average. A leg takes 1 ms and a sync 1 ms. Ten callers make 200 reads a second each. Three runs, in ms.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| One key node, one slot, as before | 8.0 | 19.7 to 19.9 | 23.4 to 25.6 |
| One key node, no slot | 6.7 | 17.3 to 17.7 | 20.3 to 21.8 |
| Shares from four, one slot | 3.8 | 6.8 to 6.9 | 11.4 to 13.7 |
| Shares from three, and a hedge | 3.5 | 11.6 to 13.8 | 18.4 to 20.7 |
| **Shares from four, and a hedge** | 3.5 | 4.0 | 8.7 to 10.5 |
| Shares from all five | 3.5 | 4.0 | 4.0 to 4.8 |

Four reach the floor at p99. Five would cost a quarter more CPU and audit for p99.9 alone. `EXTRA_VOTERS` in `key-client/shares.rs` chooses among the last three rows.

On [150 machines](hundred-and-fifty-machines.md), four calls for each read saturated key nodes of four cores. Reads now go together once two are waiting.

## CPU and bytes

`audited_reads`: five voters of four threads and 150 callers in one process, with TLS and real syncs. **It is a development build on a machine with up to five times more work than cores.**
Waits there were up to a second, which made every way batch more, so the figures moved threefold between two occasions. Compare only within a row. Each is three runs by turns, in µs a read for all voters together.

| | One key node | Shares | Four empty calls |
|---|---|---|---|
| 3,000 a second, glibc's allocator | 605, 711, 833 | 644, 1,005, 723 | |
| 3,000, jemalloc, a busier machine | 508, 591, 506 | 417, 436, 676 | 146, 153, 152 |
| 30,000, glibc's allocator | 139, 140, 86 | 220, 98, 158 | |
| 30,000, jemalloc, a busier machine | 53, 58, 53 | 71, 80, 61 | 54, 54, 46 |
| 30,000, jemalloc, a less busy one | 74, 96, 102 | 203, 114, 134 | 89, 84, 95 |
| The caller, at 3,000 with jemalloc | 87, 86, 80 | 210, 183, 259 | 158, 160, 163 |
| Bytes on each voter, at 3,000 | 73 to 90 | 130 to 214 | |
| Bytes on each voter, at 30,000 | 54 to 76 | 105 to 109 | |

"One key node" here already has no slot. No read failed, and every key was right.

- The dearest run at 30,000 a second, under a profiler, took 224 µs. That is 6.7 of the voters' 20 cores.
- That shows the CPU, and not the waits. Shares need more of it, so on that machine their median wait was the longer in seven of those nine pairs. Their best run had a p99 of 30 ms, and one key node's best 109. A run on idle cores is still wanted.
- The floor is the four messages, 150 µs where nothing batches. The ciphers, the encoding and the entries take about 42 µs for four voters. At low rates the rest is syncs, whose number stops growing once they run back to back.
  A profile had no function of the product above 3%.
- **The price** is 100 to 180 µs more on the caller, about 1.3 times as much on the voters at full load (0.7 to 2.7 by pair), and half as much audit again, or up to four times as much for rare reads.
- Sending every entry to the other voters at once took 472 to 563 µs at 3,000 a second with a median wait of 18 to 21 ms. The pause gave 551 to 924 µs and 3 to 11 ms. They did not run by turns, so that shows no saving of CPU.
  What is certain is the count: 1,000 shares in a second make at most 22 calls.

**Batches keep one key node.** A sweep's 512 keys cost the voters 5.8 to 8.0 µs and 0.2 bytes each that way. As shares they cost 42 to 51 µs and 105 bytes, which at 500,000 keys a second is more than all 20 cores.
A share for a whole batch would be cheaper, but three voters would still unwrap what one does now, and no client waits for a sweep.

## What failed

Giving the batcher more slots breaks a promise that a test keeps: a key service that is throttled to 100 calls a second must serve 1,000 cold reads within 50 ms.
Three slots gave a p99 of 103 ms, and two gave 62. So an unwrap goes alone while few are waiting, and queues only behind a backlog.

The admin API took a newest-first page with more lines than its limit for the last. That was found by reading, before it was released.

## Tests

`key_nodes/shares.rs`, `chains/shares.rs` and `crypto/shares.rs`. Each of the six `share-*` edits in `tests/rule-removal` was applied, and its test failed.
So did `no_read_waits_for_an_earlier_one_and_each_of_a_burst_is_listed` with one slot, and `shares_cost_few_calls_and_delay_no_other_entry` without the pause.

A fault run that began on the last release, with 49 kills, freezes, upgrades and downgrades over 34 jobs at 300 requests a second, passed. So did seeds 0 to 63 of the simulation.
`large-zones_10_ms_apart` still failed on the overloaded machine, before the ranges' new read: the p99 of reads was 68 ms before the job and 129 during it.
With that read it still failed there, at 40 and 72 ms, and 70 for writes. The job added 9 ms to the median read, which is one round trip between zones.
