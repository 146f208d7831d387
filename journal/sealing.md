# Sealing names, metadata and digests

**Problem.** A storage node's disk gave up names, metadata, tags and MD5s with no key, and a short record's content through its BLAKE3.

## The rows

Names are the rows' sort keys, so they must be sealed in blocks, below the order. fjall 3.1.13 and its lsm-tree open `std::fs::File` in about thirty
places, have no hook for a cipher, and write each table's first and last key outside its blocks. Only the chosen option was built; the others' figures are estimates.

| Option | Why not |
|---|---|
| A patched fjall | Two forks to keep, of the code that holds the data |
| Encryption that keeps order | Leaks the order and prefixes, and is a cipher of our own |
| Sealed pages as fjall's values | Each changed row rewrites a page of 2 to 4 KB through the journal and every compaction: ten times the bytes, on five replicas |
| redb over a sealing backend | The least code. But a B-tree writes a scattered page for each changed row: over 1,000 writes a second on a node at the reference load, against a few sequential ones |
| **Sorted runs of sealed blocks** | Chosen. About 600 lines, since the Raft log already is the journal. It runs on `Disk`, so the simulation now cuts the power under the real store |

The price is a storage engine of our own, and fjall must stay for as long as formats 1 and 2 are read. A merge needs free space of its inputs' size, and waits without it.
Each run's index and filter stay in memory.

The move copies rows in batches under the commit lock, while both stores get every commit. The sealed store has no manifest until its first
sync, so a crash or a full disk before that simply leaves the old one.

## Records

A rewrite lays out its output before it reads, and converts in place, so a head must keep its length. Its digest and names are therefore under AES-CTR with
no tag of their own: the checksum finds damage, and the record's GCM tag covers them anyway. The file's name says whether they are hidden, and by which key.

## The key

Format 2 made a random key for this. But an operator whose only backup is from 0.1.0 would then have lost every catalog with the key nodes, where before
the backup restored them all. The first credential key is made with the first tenant and never erased, so sealing keys derive from that, and the random key is no longer made.

Key nodes are not sealed. Control would need a key before it has a view, so a voter with damaged key files could not even say so.

## CPU

The shared machine has no instruction counter, so these are shares of `perf`'s samples of all eight nodes of a dev cluster: the tests' build, 20 s each,
at a load of about 110. The scheduler's share is large at such a load, which makes the others look smaller.

| Share of the nodes' CPU | PUT 4 KiB | GET 4 KiB | PUT 128 KiB | GET 128 KiB |
|---|---|---|---|---|
| Both sealing ciphers | 0.3% | 0.1% | 0.3% | 0.1% |
| With the sealed store, LZ4, and all of BLAKE3 and imbl; nothing deducted for fjall | 2.5% | 1.8% | 1.7% | 1.9% |
| [Wiping memory](keys-in-memory.md): all of `memset` and the allocator's wrapper | 1.0% | 1.2% | 0.9% | 0.9% |

`cargo run -p keyfall-catalog --example scale -- 6000000`, one run each, side by side on the same machine:

| | fjall | Sealed |
|---|---|---|
| CPU for each object written | 67 us | 47 us |
| Peak memory | 283 MiB | 229 MiB |
| CPU for each chunk surveyed | 2.7 us | 1.9 us |

Pages and lookups could not be compared: the sealed store spent the 20 s after the fill on one merge, which took a whole core. Merges are not paced, as fjall's were not.
