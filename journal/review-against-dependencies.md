# The code, read against what it relies on

**Problem.** The crates were written side by side, each against its neighbours' stated interfaces. Tests and fault runs show what their
authors thought of. This was one reading of the whole data path and key path, looking for lost data, wrong answers, leaks, early destruction
and hangs.

## What was read

| Ours | Against |
|---|---|
| `raft` | openraft 0.10.2's storage contracts: order of writes, when an append is durable, machines that go back at a restart |
| `catalog`, `objects` | fjall 3.1.13's batch commit, snapshot tracker, journal sync and rotation |
| `gateway` | s3s 0.14.1's routing, XML reader, and parsers of dates, ETags, copy sources, metadata and trailers; S3's conditions |
| `member`, `control` (state and driver), `keys`, `key-client`, `crypto`, `audit` (writing) | The twelve rules; imbl 7.1's `diff` and `ptr_eq` |
| `store`, `custodian`, `repair`, `replicas`, `disk` | The rules; Linux's sync, rename, direct I/O and core dumps |
| `net` | How it configures rustls: client certificates, resumption, ALPN. rustls's own source was not read |

Not read: the planner, the pacer, status reports, audit verification, most of the admin API and CLI, and the tools.

## Found and fixed

"Seen" means reproduced on a release build from before the fix. The others were found by reading. Each has a test.

| Fault | How known | Fix |
|---|---|---|
| One PUT with `x-amz-meta-a: =?=` ended the node: s3s slices the word out of bounds, and a release aborts on a panic | Seen | Refused before s3s |
| That abort left a core file. A key node's would hold tenant keys past their destruction | Seen, on a storage node | Nodes are not dumpable |
| s3s skips CDATA, so a batch delete of `kept<![CDATA[2]]>` deleted `kept` | Seen | `NotImplemented` |
| `If-None-Match: "*"`, quoted, replaced an existing object | Seen | Counts as `*` |
| An evicted node could still unwrap keys, fetch S3 secrets, read plaintext from peers and have copies dropped | Read | See below |
| Running `reprotect` again, only to follow a job, ordered a cancelled destruction anew without a word | Read | It stays cancelled, and the command names every version that it will not destroy |
| A machine rolled back together with its memory kept its lease and its clean reports, as control took the larger counter | Read | A renewal behind the counter restarts the node, which makes a new incarnation |
| A disk error on a multipart manifest panicked before the damage was noted, so the node would have crashed on it at every start | Read | No panic; the disk is distrusted as for any other row |
| With one voter and a node without a vote, the voter's audit wanted two copies but sent one, for ever | Read | It sends the second to that node |

**Evicted nodes.** The first idea was to leave an evicted node only the key calls that handing over needs. But re-sealing needs the old data key
and a routine unwrap of the new one, which is every key there is. So the taker's custodian now re-seals, audited under its own name, and the
evicted node needs no key at all. The refusal is in `net`, where a call must opt in, since peers' reads leak as much as key nodes do. This does
not revoke a certificate: Raft messages still pass, and a node rejoins by saying that it has erased its disk, unless it was drained. The cure for
a stolen identity is still a new CA.

## Suspected, and sound

- fjall's snapshots are not atomic: a flush or compaction raises the visible number past a batch that is half inserted. No reader of ours can
  see that, as a replica's readers get the view from before its own batch.
- openraft may restart a machine at an older state. Every catalog read passes a barrier, and an old view never makes a key look dead.
- s3s subtracts before it checks a date's digits. That panics one connection in a debug build, and is an ordinary error in a release.

## Left open

- After the fix, 20,000 malformed requests met only the debug-build panic above. Any further one in s3s has since been
  [contained](containing-panics.md).
- If a group's one member is lost and another returns with an old disk, neither the refill nor the eviction can go on. The runbook has the way
  out, which a scenario of the simulation has since tried.
- Leases use a clock that stops while a machine is suspended, and keys may be swapped out. Both are now stated limits.

## Tests that had been rewritten

| Test | Verdict |
|---|---|
| A key call under way at the fence (`keys`) | Strict: it fails without the last check of an unwrap, and without that of a mint |
| Keys on their way at the fence (`key-client`) | Covered only the cache. Nothing failed without the pool's check. Two tests added, one of which does |
| A backup brings back no destroyed key | Looked only at control's record. It now looks at the files, also on a node that lost its roster |
| A release waits for any two disks (10 ms became 30) | The safety half is unchanged, and 30 ms fits the 12 ms hedge. The 10 ms limit is back for a slow third disk |
| `answers_match_the_description` | Its history shows no earlier form. It skipped three operations, and now fails if any is skipped |

After the fixes, one fault run of 150 s (kills, old disks, two evictions and a drain; seed 934001) passed: 13 jobs, 174,273 checked operations.

## A second reading

Since the first, the catalog has got its write-behind, followers answer reads, large appends are direct and the rewriter has an idle thread.
This reading began there, and looked hardest at what happens after the disk reports an error.

| Ours | Against |
|---|---|
| `raft` | openraft 0.10.2: the storage traits' contracts, replication streams, commit, snapshot install, start-up |
| `catalog` (disk, machine, client, garbage, survey), `objects` | fjall 3.1.13: batches, poisoning, the snapshot tracker, journals, workers, recovery |
| `gateway` | s3s 0.14.1: routing, signatures, `aws-chunked`, header and XML parsers; quick-xml's escaping; S3's conditions, multipart and Object Lock |
| `store`, `custodian`, `repair`, `disk`, `keys`, `audit` (writing) | Linux: failed syncs, bad sectors, direct beside buffered I/O, short writes, `SCHED_IDLE` |
| `net`, `crypto`, `replicas`, `key-client` | tokio-rustls 0.26.6's writes, flushes and shutdown, and rustls's limit on a key's use. For aws-lc-rs and jemalloc, only how they are used |

`member` and control's Raft machine were read too. Not read: control's state and planner, `admin`, and most of lsm-tree below fjall.

The disk's behaviour was tried on ext4 over a loop device, whose backing file failed chosen reads and writes on demand. `MemoryDisk` had been
kinder than that: a failed sync also undid the write in its cache, and it had no bad blocks. It now does as Linux did, which is what lets the
tests below fail. 1,500 seeds of the simulation passed with it.

| Fault | How known | Fix |
|---|---|---|
| Linux keeps a page that it failed to write, calls it clean, and reports success to the next process's sync. A node that exited on a failed sync took that frame of its Raft log for durable and wrote on, so the log was corrupt after the next reboot | Seen: 18,000 records after the restart, then `bad checksum` | A start drops the cache before it reads. It then found the 15,000 that were synced, and the log stayed sound |
| The same for key files, which then counted as held (rule 5), for audit chains, and for fjall's journal | Tests; the journal by reading | The same |
| The check of key files, once a minute, read only the page cache, and kept them there. Rot on the disk would show at a reboot, when the copy in memory is gone too | Seen that the cache hides a bad block | Once an hour the cache takes them from the disk again. Not every minute, and not in the check itself, as new keys wait for that |
| A key file on a bad block could be neither rewritten nor erased: to change part of a block the kernel reads it first | Seen: `EIO` for 100 bytes, success for 4,096 | A failed write is tried again as a whole block |
| A direct read of a bad sector gives the drive's error, `ENODATA`, and only `EIO` counted as damage. The sweep tried that segment for ever, and the key was never destroyed (rule 3) | Read in the kernel's block layer; a loop device gives `EIO` for everything | `ENODATA`, `EILSEQ` and the file systems' two errors for corruption count too |
| s3s leaves a carriage return bare in XML, so a client that does not ask for URL encoding listed `Icon\r` as `Icon\n` | Seen | Written as `&#13;` |
| An `aws-chunked` body without a `STREAMING-` hash was stored with its framing | Seen | `InvalidRequest` |
| `If-Unmodified-Since` on a write, and `If-None-Match` on a delete, were ignored | The first seen | `NotImplemented` |
| Completing a finished upload again with other parts answered 200 | Seen | `NoSuchUpload`, unless the parts give the same ETag |

Each has a test that fails without its fix, except for the Raft log and fjall's journal. Those use real files, and making a real sync fail needs
root. The hand-over's race with a segment that becomes readable now has a scenario too. It failed 300 times of 300 without its fix, and passed
1,000 times with it.

### Sound

- A view of fjall can show half of a batch that is being written behind. The overlay has every key of that batch until the commit has returned.
- A failed commit poisons fjall, so rows cannot be written later without the ledger changes that were lost with it.
- A leader's commit index, as a follower's read asks for it, is never behind what openraft has told any follower.
- Dropping empty appends from openraft's stream is safe: it matches answers by log id, and credits the earliest sending time.
- Syncing fjall's journal through a second descriptor does not swallow the error. Linux reports it to each one that was open.

### Left as it is

- Keys cross the network in buffers that nobody wipes, and jemalloc does not either. The manual of that day said so.
- HTTPS is TLS 1.3 alone, as rustls is built without 1.2. `docs/s3.md` now says so.
- An idle-class thread shares jemalloc's four arenas with the others, and could be set aside while it holds one's lock. No stall was looked for.
- A `drops` file that cannot be read stops a start. Going on would be worse: segment numbers could be reused, and the old drops applied to them.
- s3s refuses `&#x1F600;` and most other references above U+FFFF as malformed XML. The same character in UTF-8 works.
