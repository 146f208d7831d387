# The simulation checks each claim when it is made, and aims at rare steps

**Problem.** With a fix taken out, [seeds found 3 of 25](real-node-simulation.md#how-many-seeds-find-a-fault). The goal is four in five within 20,000.
Most faults do harm only after a second or third loss on the right nodes, and a run has about two losses.

## Options

| Option | Verdict |
|---|---|
| More seeds | Not enough. A chain of four faults at one in thirty each takes a million |
| Cheaper seeds | Tried, and no gain. The profile is flat (the top function has under 5%), and `opt-level` 2 took 1.6 to 1.9 CPU-s against 1.8. Runs are longer now, and take about 2.5 |
| A fault shaped for each known bug | Refused. It would find nothing new |
| **Check a node's word against its disk, at once** | A false "I hold this key" or "settled" fails with one fault. It found 10 of the 16 below |
| **Aim at steps by how seldom they are taken** | No list of calls to keep up. It found the race between two calls of the audit, within minutes of the second one being added |
| **Make a few kinds of message late; fail one file; strike in bursts; thin the margin before a loss** | Kept. Their gains were not measured one by one |

## The count

The fixes are the 26 that had a patch for a fault of rare orders, with `open-writes` and `unregistered-holder`. Each figure is the first failing seed, counted from 0.
They come from two builds a quarter of an hour apart, as any change to the code draws other runs. Seeds fail with no fix removed too, about 1 in 2,000 then, so a
failure counted only if its message fitted the fix. Where both builds found it, both are given.

| Found by the simulation | Seed | Seen as |
|---|---|---|
| `suspect-log` | 855; none in 1,200 | An acknowledged write is gone. The restart model has it at 133 |
| `late-start` | 16, 5 | A sound disk is taken for a lost one |
| `other-cluster` | 7 | Another cluster's Raft log is written to |
| `range-disks` | 47, 171 | A survey never ends |
| `voter-copies-audit` | 539 | A settled voter lacks notes |
| `open-writes` | none in 1,600; 1,642 | No disk has a good copy |
| `former-groups` | 59, 662 | The same |
| `rewrite-needs-lease` | 120, 277 | A segment begins under a revoked key |
| `key-report` | 363, 2,314 | Control believes that a node has a key |
| `rotation-syncs` | 156, 309 | The same |
| `root-key-stays` | none in 2,000; 2,451 | A node loses a key's file. One seed of 7,600 |
| `unregistered-holder` | 1,188; none in 400 | A new key is on one voter |
| `earlier-lease` | 6, 0 | A process with a lease has not heard of a revocation |
| `audit-majority` | 5 | A note is acknowledged with two copies of five |
| `torn-write` | 152, 252 | A start forgets a copy |
| `failed-read` | 183, 345 | A job or a node never settles |

| Found by a search | Seed | Search |
|---|---|---|
| `key-holders` | 11,088 | Control's, over the real state. The simulation missed it in 5,200 |
| `leaving-leader`, `crash-clears`, `stop-vouches`, `missing-replica`, `lost-replica` | 41, 37, 4,831, 36, 14 | The restart model. These five fixes are outside the code that it runs, so the fault is taken out of the model's own copy of that step. The simulation missed each in 400 to 2,000 |

That is 22 of 28, or 79%, and 17 without the five that are only modelled. No fix got the whole 20,000 seeds.

| Not found | Seeds tried | Why, from reading; not tested |
|---|---|---|
| `shorter-chain` | 4,800, and 1,200 with flips aimed at thin spans | The bit must flip in a note that one voter lacks, the third must stay down, and a repair must end meanwhile |
| `roster-saved` | 8,800 | One voter must fail to save its roster, another must miss the destruction, and that one must be the first to answer after a restart |
| `missing-log` | 2,400 | The restart rule now makes up for one lost log, so harm takes a second |
| `witness-index` | 2,400 | Both copies of one chunk must be bad, one only for a moment, around a move and a restart |
| `source-restart` | 2,800 | The only source of a chunk must restart between two calls of one fill, and fail to read its segments |
| `replaced-record-dropped` | 1,200 | It loses nothing. Garbage comes back, and the next sweep or scrub removes it before any check looks |

The tables that were added to `rules.toml` later were not counted. Many are about S3 calls that the simulation's clients do not make.

## What it found with no fix removed

| Seen in | Fault | Fix |
|---|---|---|
| 1 seed in 5 | A node's replacement started while a revocation waited, and its word ended the wait. The old process still had a lease | Only the start that was waited for counts |
| 1 in 100 | A disk that had not registered, such as another cluster's, counted toward a new key's majority | New keys are taken only after registration |
| 1 in 3,000 | A voter left an unread audit chain out of its tips, so a new disk was settled without it | Such a voter makes nobody level |
| 4 in 20,000 | That answer and the tips were two calls, and a restart came between them | One call. No test forces this order |
| 2 seeds | A deposed leader's state was emptied under an order that still ran, and the node panicked | The state stays in memory |
| 2 seeds | A voter restarted between two questions, and was taken for the last release. So another cluster's disk opened | It is asked again |

## 20,000 seeds on the way

On ccef544 with these checks, 20,000 fresh seeds had 9 failures; 226 of the rest had 16 to 20 storage nodes. Four were the race above.
Five were put down to the simulation, and mended in it:

| Seeds | Its mistake |
|---|---|
| 1 | It missed an eviction that only a starting leader knew of |
| 1 | It asked a key node that had just been evicted |
| 1 | It took a second disk from two remaining voters |
| 1 | It flipped a bit in an entry that had never been committed, and had no other copy |
| 1 | It flipped a bit in one of an entry's two copies, and then evicted the voter with the other |

The last is a limit of Keyfall too. An eviction surveys chunks, but does not read the audit, so it can give up an entry's only sound copy.
The new voter then never settles. The simulation now counts that as two lost disks, and avoids it.

**Wrong guess.** "No live chunk is called lost" cannot come back as a check of surveys: they count a silent node as one with no copy.

**A fault that was silently off.** Once heads were sealed, the plain flipped bit in a segment never fired; the one in one of two copies still did. So the second
build's counts and the 20,000 seeds above lacked it. The check that each kind of fault is met showed that, and only 64 seeds have run since it was mended.

## 20,000 seeds on 3383ef1

Seeds 2,000,000 to 2,019,999, with bit flips in sealed segments: 19,993 passed, 198 of them with 16 or more nodes. Seven said that a start had forgotten a copy.
In the five whose traces were read, a bit of that very record had flipped while the start ran. The check judged by the files as they were when the start began, so it took a damaged head for a sound one.
It now applies such flips to its own image, and is otherwise unchanged. All seven then passed. The other 19,993 were not run again.
