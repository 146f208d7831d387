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

Two checks are looser. The gateway answers 503 for a chunk that is lost and for one that is out of reach, so "no live chunk is called lost" is
checked only on the disks and by the last reads. And the excuse for a fill in doubt no longer sees control's messages: it holds
for a chunk that a node still keeps, and could not read or had handed on, in a run with failed reads.

Porting the scenarios showed one that had passed by accident: its oracle had panicked in a task that nobody awaited. Any panic now fails a scenario.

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
