# The simulation defines `getrandom`, and runs each seed in its own process

This entry is about the simulation while Raft and the key service were stand-ins. [The real node](real-node-simulation.md) has since taken their place.

**Problem.** A seed must replay exactly, but the product draws from `rand`'s thread generator in about twenty places,
and tokio draws for `select!` and for the order in which a `watch` wakes its receivers. Tokio's generator can be seeded
only with `--cfg tokio_unstable`, and otherwise mixes in a counter that belongs to the process.

| Option | Verdict |
|---|---|
| Pass a generator through every crate, and mark every `select!` as `biased` | Not built. It leaves `watch`, and each later change could undo it unseen |
| A seedable generator in the product, and `tokio_unstable` | Not built. A switch for predictable ids does not belong in the server |
| Raft, fjall and the key files as well, on a RAM disk | Not built. Their threads would have to be handed over at each step, and real files lose no unsynced write |
| **The simulator defines `getrandom`; one process a seed** | One `unsafe` function, and no hook in the product. A panic in any task fails the seed |

The product changed only in that a member's mark is behind a trait, and three of the catalog's functions take a `Net`
and a `Member`. 300 seeds, each run twice, gave the same traces. Key bytes come from the cipher library and differ
between replays; a torn write could in principle tell, if it lost a single byte that was zero.

A seed costs 0.32 CPU-seconds in the dev profile, of which about a tenth is that library gathering entropy.

## What it found

| Seen in | Fault | Fix |
|---|---|---|
| 30 of the first 400 seeds | An evicted node that rejoined never tended a group again, so every move to it hung | The loop goes on. Reading it also showed that a lost reply made the node erase its disk again, by then as a member |
| 1 of 400 | Garbage whose head was damaged named no owner, so no range could condemn it, and it would block its key's sweep for ever | It is dropped after `evict_after`, if both other members are witnesses and have never heard of it |
| 5 of 400 | An evicted node's last renewal undid `node resume` | Control remembers the resume |
| 6 of 100,200 | A drained node that had erased its disk, and then started on an old one, counted as erased. No certificate named it, and a resume made it a member with files under destroyed keys and a paused sweep | Any new incarnation of an evicted node must erase again |
| 1 of 100,200 | A segment that could not be read at a start came back later, with copies of groups that had moved away. Nothing offered or dropped them | Repair looks for such groups at every comparison |

231 more of those 100,200 failed with a read that was refused in a run with no fault. The simulated clients had asked
an evicted node, which a real gateway refuses: each of the 90 traces that were looked at has such a node. The clients
were changed, not the check.

## Five seeds of 100,000

Seeds 200,000 to 299,999 on 28321eb: 99,995 passed and 5 failed. Build that commit to replay them.

| Seeds | What the check saw | Cause | Fix |
|---|---|---|---|
| 212139, 226460, 232076 | A key was destroyed while a live chunk had one good copy | A fill counted a source that could not read the chunk, and one that had never had it. The survey had passed before the move | [Such a source is no witness](damaged-sources.md) |
| 271074 | A move ended with an acknowledged chunk on one member | A slow source read a record for the new member. Before it sealed that again, its sweep rewrote the copy and the key was destroyed, so it answered "not here". A line of logging in the replay showed it. The two old disks in the trace, suspected at first, played no part | An export starts again if the copy has moved, as a client's read did already (rule 6) |
| 280406 | A node exited at every start with a full disk | It had started while the fault made its disk tiny, and sized its segments and reserves for that. When the disk grew, it filled all of it with small files, and the next start had no room for its fences. A volume that is extended under a running node would do the same | The reserves follow the disk's size. A store that cannot save its fences starts without a lease |

Three faults were added that aim at these: moves with failed reads, moves during a job, and a start on a full disk. The count of
copies after each move used to be skipped in every run with failed reads, which is why the first three showed only when a
destruction happened to follow. It now runs there too. With three of the fixes taken out again, 8 of 1,500 seeds fail.

The next 22,000 seeds found one more (329419 on 65e185b): a node whose disk was full never got a lease again. Each power cut
tore the footers of its segments, and each start wrote new ones into the reserves. Then it had no room for a fence, though all but one of
its segments were empty: those were the sweep's to remove, and the sweep waits for the fence. A start now writes no footer into
the reserves, and a fence that meets a full disk unlinks empty segments.

These then passed: 26,000 from 510,000 on 5da99ff, 22,000 from 610,000 on 3a0cc97, and 20,000 from 710,000 on a91399a.
Each run was stopped when the code changed.

## Segments that a start could not load

Of seeds 5,000,000 to 5,099,999 on e0715f7, one failed: 5087471, "a move left a chunk on one member". A sync had failed while a member
started, so one of its segments was not in its index, and the check asked the index. The copy was on that disk, synced, and it opened.
The check was changed to read such a segment itself, and to count a copy that is not dropped and outlasts 32 power cuts.

That was right about P1, but it was a looser check, and it hid a real weakness: only a sweep or a restart tried such a segment again.
Until then every fill that needed the node's word ended in doubt. Reading the check against the store found more:

| Found | Now |
|---|---|
| Nothing demanded that the excused copy ever came back | A cluster is not at rest while a segment is unread. Repair retries each, from 250 ms up to every 30 s |
| The node whose reads fail was excused for every chunk, if it had any unread segment | Only for a chunk that is in one |
| "Not dropped" asked the log of drops, which forgot an unread segment's drops at its first rewrite. A reload ignored the log anyway | The start keeps those drops, and a reload honours them |
| A reload let a late record go on the index's word that another copy was here. If that one had rotted, the node lost its good copy | It reads the other copy first |
| Few runs met the case | A fault aims failed syncs at a start. 6 of 200 seeds then have such a segment, and 1 of 400 fails without the retry |

The retry could have been part of each group's tending, but an unread segment's groups are not known. It is a task of its own, which ends
when none is left. Seeds 6,000,000 to 6,003,999 passed with it. So does 5087471, which still met its failed syncs before the new fault changed every seed.

## A node that could not write after it rejoined

One of the next 6,000 seeds failed (6104332 on 727a89f): all three members lacked a chunk that they had just acknowledged. It looked like the new
reload, but the run had no unread segment. The chunk had been condemned while its write was still under way, so the commit would have been refused.

A range closed *every* write of the latest start of a node that was evicted and down, since "it starts again before it serves again". But a node
that has just started again is still evicted and down until its first lease. It then rejoined, and all its writes to that range were refused until
its next restart. The floor now rises only past the writes in question, which also bounds the harm of a leader's old view.

Refused requests are excused in a run with faults, and the last checks only read, so the fault showed only by luck. Each node must now take a
write at the end. With the old floor 1 of 2,000 seeds fails that; with the new one, seeds 6,200,000 to 6,207,999 pass.

## Wrong guesses and limits

- The first checks did not notice rule 11's counter being taken out, because a loss that control had not heard of
  excused everything, for ever. [The table](rule-removal.md) shows what seeds notice now, and what they still miss.
- A disk that is rolled back by less than one lease renewal has the right counter, so nothing can tell. The simulation
  does not inject that: such a node stays a witness of writes that it has lost, until its group next compares.
- Control's wait for a fence and the catalog's survey loop are written again in the stand-ins, so seeds check their
  design and not their code.
