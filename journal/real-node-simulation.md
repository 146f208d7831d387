# The real node runs in the simulation, each process on a runtime of its own

**Problem.** With the Raft log's sync removed, all 479 tests of 021fbf0 passed. Raft, control's driver, the catalog's server, keys, the
audit and the gateway were stand-ins in [the simulation](simulation.md), so no seed could find a fault in them, and close reading found 35.

## Processes and clocks

| Option | Verdict |
|---|---|
| One runtime, as before; a crash cuts a node off from its disk and the network | Not kept. Its tasks live on, nothing can be frozen, and no task knows whose clock it reads |
| One runtime, with tokio's hooks on each poll | Not built. They need `tokio_unstable` in every crate |
| A runtime for each process, stepped to the next timer of any | Not built. A paused runtime tells its next timer only by jumping to it |
| **A runtime for each process, in turns of 4 ms** | A kill drops the runtime, and a freeze skips its turns. A message takes one turn at least |

| Option for the wall clock | Verdict |
|---|---|
| A hook in `Timestamp::now` | Not built. It is a switch in the product, and misses the libraries' own reads |
| **The simulation defines `clock_gettime`** | One `unsafe` function. It also starts each new runtime at the same instant in every replay, so its timers fire in the same order |

Segments' names and many logs now hold keys' fingerprints, and the cipher library's generator cannot be seeded. Tenant and root keys therefore
come straight from the kernel, through the `getrandom` that the simulation defines. Data keys still differ between replays.

## The checks

The old checks read the one stand-in range to learn what was live. With real ranges that would trust the thing under test: a lost commit
would make its chunks garbage, and pass. Now the clients' answers decide what must be stored, and the synced bytes of the files what is.
The count of copies after a write used to ask the stores' indexes; it now also demands a synced record that opens.

One check is looser. The gateway answers 503 for a chunk that is lost and for one that is out of reach, so "no live chunk is called lost" is
checked only on the disks and by the last reads.

Any panic in any task now fails a scenario. Two scenarios went on passing with their rule taken out, after they had been ported: a PUT was refused by a catalog
that could now be down, and a check of the oracle's had become trivial. Running every patch of `tests/rule-removal` against its test showed that, and both assert more now.

## Cost

A seed took 0.32 CPU-seconds with the stand-ins, in the dev profile. With real nodes 16 seeds took 2.0 each, of which 0.6 in the kernel,
largely page faults; each key node had a ballast file of 64 MiB. With a disk of 64 MiB and jemalloc, one seed took 1.2, of which 0.05 in the kernel. The profile is flat:
tokio has 17%, and no function of the product 1%. These were timed on a busy machine.

## What it found

| Seen in | Fault | Fix |
|---|---|---|
| About 1 seed in 100 | A key voter that left was evicted, and so refused every call, while Raft still counted on it. One more restart left control without a leader for good | Its vote goes first |
| About 1 in 60 | One read that failed as a key node started marked its audit chains as damaged, and it never settled | The chain is read again |
| 1 of 200 | A voter was called settled half a second after its start, before it could vote. The next disk went, and no leader was elected | It settles once it can vote |
| 1 of 120 | A voter's Raft log failed while it waited for a majority that needed it. It waited for ever | The start ends with that error |
| 1 of 900, then 2 of 300 | A leader of control did no chores after its replica had been replaced, so no certificate was issued | The wait ends with the replica |
| 1 of 900, then 1 of 300 | A cut lost one call with a new key. Every revocation then waited a minute behind it | That call's limit follows its number of keys |
| 1 of 15,800 | An order to evict a voter went to the log with its vote not taken, since the state would refuse it. The gap closed first, and control lost its majority | The driver refuses it. No test forces this order of events |
| 1 of 15,800 | A key node's figure of used space went below zero when its disk shrank | It stops at zero |

That run of 15,800 seeds, before bodies had several chunks, had 23 failures. Besides those two, seven never settled while ranges changed their voters, one job's survey
never ended, and one write at rest was refused. The other twelve were put down to the simulation:

| Seeds | Its mistake |
|---|---|
| 2 | After damage to two logs, it took the next disk once one of them was settled |
| 2 | It blamed a node for a refusal, though that node had been evicted for a moment |
| 4 | It guessed from the stores whether a fill had been in doubt, and missed a read that had failed just once. It now asks control's state |
| 4 | A chunk was kept or gone against its last reads. It took a write that those had not seen for one that never applies, so it now reads again. This cause was inferred, not traced |

## How many seeds find a fault

This is the first count. [Finding removed fixes](finding-removed-fixes.md) has the later one.

One build had 25 of the patches in `tests/rule-removal` behind a switch. Each ran from seed 0 for about two minutes on four cores, which is 300 to 600 seeds
and far from the 20,000 that were wanted. With no patch, seeds 0 to 399 passed.

| Taken out | First failing seed | Failing | Seen as |
|---|---|---|---|
| `former-groups` | 37 | 6 of 500 | No disk has a good copy |
| `late-start` | 20 | 15 of 200 | A sound disk became a new incarnation. That check was added after this fault had been missed in 500 seeds |
| `range-disks` | 84 | 7 of 400 | A survey never ends |
| `failed-read` | 254 | 3 of 300 | An object has no good copy; a survey never ends |
| `crash-clears`, `source-restart` | 118, 80 | 1 or 2 each | Not counted: ranges never settled, as happens without any patch too |
| The other 19 | None | 0 | |

So the simulation found 3 of 25 unaided in that time, and a fourth with one more check, against a goal of four in five. The searches over control, the catalog and the restart rule were not part of this count.
The reasons below come from reading the faults and checks, and were not tested.

| Patches | Why seeds miss them |
|---|---|
| `d1` to `d5` | They need a rollback, a cut and a change of voters or a split within a few messages of each other. An old disk here is a whole renewal behind, and no log grows enough to be cut |
| `other-cluster`, `earlier-lease` | There is no disk of another cluster, and no second process of one node |
| `d8`, `d24`, `d25`, `d26`, `d30` | One loss is borne without the fix. It takes a second or third on the right nodes, and a run has about two |
| `d17`, `d28`, `d35` | The checks allow a node 15 s after its lease, and look for destroyed keys and garbage only at rest |
| `d29`, `d31`, `d32`, `d33` | They need damage, a failed read and a restart or an outage around one chain or chunk |

## Taking out each sync

This is the first run. It is [now whole, and in CI](sync-removal.md).

`tests/sync-removal/run` switches one sync off in the disk in memory. The first run tried each of 43 against its crate's integration tests and 64 seeds.
The seeds alone noticed 15, the Raft log's among them. Most of the rest matter only when a kill is followed by a power cut, or when a log moves to its next file,
so those got tests in their own crates. On a later build, no test that was tried failed without the sync in the audit's backup, the one that discards
a staged restore, or four in the catalog; the catalog's unit tests were not among those tried, and the seeds had noticed two of its syncs before.

## 20,000 fresh seeds

Seeds 900000 to 920000 on 156868d: 19,997 passed. The three failures are [mended](rare-orders-again.md). Each was a cluster that does not come to rest or a false alarm about a disk, and none reported lost data or a wrong answer.

| Seed | What the trace shows |
|---|---|
| 912764 | A range splits while one voter is down, the splitting node's disk is replaced, and then all nodes lose power. Neither half gets a majority again, so its names cannot be served and the job's survey never ends. The voter that was down stays in recovery, even after `skip-recovery`. |
| 901388 | A key node's copy of an audit chain is damaged. It names the chain and stays `audit-behind`; it does not replace the copy by itself |
| 907367 | A node loses power 4 ms after it first registers, and its disk is then taken for a lost one |
