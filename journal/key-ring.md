# What a key node may say it holds

**Problem.** Tests with one failing sync, one failing read or one full disk each lost a key, or brought a destroyed one
back. The ring judged its files by what a listing or the page cache showed, and did all upkeep in one pass under one lock.
So one file's error ended the pass for every tenant, and a new key waited for a whole rotation of the root key.

**Decision.** The ring records for each key the root key under which *this start* has synced a file of it. Reports, the
erasure of older files and the dropping of an old root key all go by that record. A file is sound, damaged or unknown, and
an unknown one keeps the old root key. Erasing and fetching are one task; reading and rewriting every file is another, on
the background threads, which holds the root keys for 256 files at a time. A report lists its exceptions by tenant.

| Option | Why not |
|---|---|
| Drop the cache before the retry of a rotation | Mends one order of events, and still trusts a read for a sync |
| Ask the holders again before a new key is committed | Leaves the time between the second answer and the commit. The commit now names the disks, and is refused if they changed |
| One file for all keys | Quicker to start, but a new format for the one thing that cannot be made again, and no way back to 0.1.0 |

## A control that is older than its nodes

After a restore, control gave a forgotten version's number to a new key, and everything that went by numbers then mixed the two.

| Option | Why not |
|---|---|
| Fingerprints in every envelope and message | Changes every hot path, and control would still call a leaked key active |
| Jump the numbers, as revisions do | Skipped numbers count as destroyed, so stores would delete the segments under them |
| **Storage nodes tell control what they know, once after a restore** | Chosen. A number keeps its fingerprint, and the missing key has a name to look for in backups |

A new version waits for all storage nodes but one. Behind that, a key node keeps a rival for a number until that number is
destroyed, and a backup loses a key only when control has destroyed that fingerprint.

## Many keys

One run each, on a dev cluster of 3,000 tenants, on the shared 32-core machine at a load of about 100 to 120, with a warm page cache.

| | Key files | Result |
|---|---|---|
| A start that reads every file from the disk and syncs it, 16 at a time | 36,003 | 4.8 s, 5.5 s; 123 MB |
| A start that serves what it reads, and syncs behind that | 180,003 | 3.9 s, 3.6 s; 402 MB |
| A revocation during `root-key rotate` | 36,003 | 0.25 s. The rotation itself took 87 s |

A node reports that it holds its keys only once the syncs are done.

That start still read every file first, so it depended on the disk. It now reads for 3 s, and then goes on with the files' names: a key is read when a call needs it, and the pass
that syncs reads the rest. Meanwhile the node votes on the names alone, reports nothing, and tells no peer that it lacks a key. Destructions and evictions go by reports, so none rests on an unread file.

Five years of monthly rotations of 3,000 tenants are 183,003 files. These are seconds from the start of one killed voter, on the shared machine at a load of 80 to 120, with development builds.

| Cache | Before: ready | After: ready | Settled, either way |
|---|---|---|---|
| Warm | 2.0, 2.3 | Not measured | 13, 18 |
| The files' pages dropped | 9.5, 9.0 | Not measured | 26, 23 |
| A loop device, mounted afresh | 25.0, 1.9 | 4.2, 2.7 | 55 to 91 |

I cannot explain the 1.9 s; that run may have found a warm cache. The node takes about 550 MB, and a destruction waits until it has settled. `key prune` reduces both.

The 20 syncs and drops of the cache in the ring and the audit were taken out in turn, and each failed a test.
