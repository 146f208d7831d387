# A second reading of the store and repair

**Problem.** The store, the custodian, repair, `replicas` and the scheduler had been largely rewritten, and some of their tests with them. They were read again,
with `ask` and `shed`, by someone who had not written them.

**Looked for:** a crash between any two steps of an append, footer, swap, drop or fence; failed reads and syncs at each; a swap, drop or reload beside a
hand-over or fill; late calls; data keys that outlast a fence; a peer of release 0.1.0; a turn or a claim that is never given back.

No order within the promised faults was found that loses a chunk or certifies something false.

## Found and fixed

| Order | Got | Now | Test |
|---|---|---|---|
| A restore gives a version's number to a second key, which is destroyed. A disk with the first key's segments returns | The start erased them | It asks control for the fingerprint, and keeps what does not match | `a2_a_start_erases_only_…`, not run against the old start |
| One link is cut, from a node to a range's leader | That node got no judgement. So it repaired nothing of the range, and a disputed copy held up its move | A follower relays the question, as it does a write | `e1_a_node_gets_judgements_…` failed 8 of 8 runs without it |
| A peer answers probes but not the call, and the budget is spent | It was due again by each hedge, so no other peer was asked, and the question failed | Peers with fewer unanswered tries come first | `a_peer_that_hangs_…` failed without it |
| Key nodes refuse a job's calls | Each call retried three times a second by itself. Release 0.1.0 had a bound for each node | Background questions of a kind share those tries, until one succeeds | `background_questions_share_…`: 1,898 tries before, at most 420 now |

The cut link was not found by reading. `rule_10_forged_copies_…` failed in 8 of 60 runs, and I first suspected my change to `ask`. With the relay it still failed in 3 of 80:
two of its three copies are forged, and the move may end just after both are dropped. The former member keeps its copy, but the oracle asked for a majority. The scenario
now declares the harm, as the others do.

The relay at first let a forged copy spread, in 23 of 60 runs of `a_forged_copy_replaces_…`. A leader that cannot reach a write's gateway takes the write for open, and condemned
nothing of it; before, the missing judgement had hidden that. A copy whose chunk a row lists with another digest is now condemned at once.

The fingerprints could have gone into the view instead. That changes a stored format, and every node would hold every destroyed key's for good.

## Can the tests fail?

With one line taken out or bent for each, `d17_` (both), `a2_a_segment_…`, `a14_a_sweeps_totals_…`, `a18_` and `e2_the_store_…` failed. Without the hand-over's check of each copy,
`d31_a_swap_during_an_offer_…` failed. The simulation's `e2_` passed with the store's report taken out, so it rests on another report.

| Changed test | Verdict |
|---|---|
| Torn tail | It only counted damaged copies. Each must now be the write that was cut |
| Two format properties, 2,048 descriptors, two full disks | As strict. Their premises changed |
| Two records at a start | It had stopped checking the start that met the error, and that one record is left. Restored |
| A bad block at a start | Again demands every copy at the destruction, but for one whose footer shared the block. That must follow in 5 s |
| A former member's lone copy | The planner moved the group back, so the case was not tested. Restored |
| A forged copy's condemnation | Again in the middle of a sweep. It calls the store, and not repair's `discard` |
| Capped disk | The extra millisecond for each transfer is back, and so is the disk with two queues. **There the sweep gets 38% of what is spare, and the old limit was 70%,** so that case asks for 35%. Waits have the old limit |
| Key nodes that refuse | It had stopped bounding several calls together. Restored, at three a second for a node, where 0.1.0 allowed one in a large cluster |
| `placement`, and the network's others | As strict, for what still exists |

## Left, by reading only

- A witness of release 0.1.0 vouches from its index, and does not say when it started. So two of [the five ways](unknown-is-not-absent.md) stay open until it is upgraded.
- A segment with a block that fails as a plain I/O error, and a second record of some chunk, stays unread even if its footer is sound.
- Over 256 such blocks in one read, the footer's among them, leave the segment's sound copies unlisted, and the sweep never moves them. Both cases end with an eviction.
- A fill needs several calls in a row, and a standing queue serves one in four. It keeps what it copied, but may take long to end.
- Foreground questions still retry each by itself.
- Segments of format 1 have no fingerprint, and go by number. One that is kept for its fingerprint holds up a drain until it is removed.
- **A whole node with six million copies was not measured again.** Data keys and the cache of chunks share the 256 MiB that the cache had, but the last run had only 23 MiB to spare.

## Read again, at 8ec4720

All of `storage/store`, `custodian` and `repair`, and the writes and reads of `replicas`, were read by a model that had written none of them. **No order was found that loses a chunk or lets a key go early.**

It followed a segment's id through a lost or torn log of drops; a footer and the records after it through failed syncs; an output that was swapped only in part; two former members that
hand over beside each other with old views; a fill whose source drops, sweeps or restarts; and a late `DiskErased`. Commits 115c4f6 (gradual removal, with a reader that still has the file) and
a106b17 (hidden names, with a missing or other key) were read too.

One limit beyond those above: an evicted node that returns offers its copies once, and then drops also those that it could not read just then. That matters only after the operator has given up its disk.

Commits aec15e0, d96ba29, ef68926, 4ada93e, 6f9d3a6 (keys in memory) and c396fed (paced freeing) were read afterwards, and nothing was found in them.

## Sealing, wiping, tokens and transfers, read at abd418f

Read by a model that had written none of it: the sealed rows and their move (whole), the sealed Raft log, hidden heads and footers, the sealing key's source, wiping (6f9d3a6),
join tokens (7b39dc0), and a rewrite's transfers and freeing. No nonce that is used twice was found, and no key that goes early. Two faults were found, each with a test that failed:

| Order | Got | Test |
|---|---|---|
| A bit flips in the keys' checksum of a sealed footer, and the node starts | The digests' IV depends on it, and a start did not check it. Every copy of the segment got a wrong digest, and a survey's mending drops such copies as forged | `no_flipped_bit_in_a_footer_…` |
| The move's first sync fails after the manifest's rename. A merge ends, and the node crashes before another sync | The merge removed runs that the manifest lists, so the catalog was damaged | `a_merge_after_a_failed_first_sync_…` |

The property about flipped bits missed the first, as it reads a footer's keys too. Checking the keys at a start would double what it reads, so the mend is in the entries' checksum.

By reading only:

- A run that a crash or a full disk cut short stays until the next manifest, so on a full disk it takes room that this sync needs.
- A control that is restored from before a node moved to another host refuses that node once its token has expired. It needs a new token.
- A certificate says that names are sealed from the moment the format is 3, though old segments may not be yet.

| Changed test | Verdict |
|---|---|
| `rule_12_a_deadline_raises_…` | As strict. The number follows from the turns at once, which went from three to four |
| The simulation's `rot` and `is_on_some_disk` | They would take a forged copy for the real one, but no scenario that uses them forges. The same change had stopped the flipping of bits, until abd418f |
| `fences.rs` | As strict. The list is still exact, and the key is no longer made |
| The aging of format 3's fixture | **Weaker.** It has no purged log of a range, and nothing asserts that it has a run of several blocks. Earlier fixtures cover a purged log in the clear only |
