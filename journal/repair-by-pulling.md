# One way to copy chunks between nodes

**Problem.** Five things move copies: a group's move, the refill of a new disk, anti-entropy, the replacement of a
damaged record, and an evicted node's offer. Five protocols would be five places to forget the fence (rule 1) or the
range's verdict (rule 7).

**Chosen.** All five are one pull. The node that lacks something compares 256 XOR digests of a group with a peer,
lists the slices that differ, fetches what it lacks and passes it through its own door. They differ only in when they
run and in whom they must have heard from (`duty.rs`).

| Option | Why not |
|---|---|
| The old member pushes | The receiver knows best what it has, and paces its own disk. A push also needs its own code for a dead sender |
| A Merkle tree | A full node has about 200,000 copies a group, so a slice is 800 ids or 12 KB. One level is enough |
| Ask the catalog about every chunk in a rebuild | Six million lookups to save the rare garbage. A fill copies everything, and the scrub finds the garbage later |

These were weighed by arithmetic; only the pull was built.

## Additions to the rules

- **A refill raises the group's epoch, as a move does.** Otherwise a write that the old disk acknowledged can get its
  second acknowledgement after the refill has listed that peer, and ends with one copy.
- **A former member offers its copies before it drops them.** The first draft dropped them when the move ended. But a
  majority of witnesses covers every write only if their copies are sound: with a chunk on the leaver and on one
  damaged copy, the leaver held the last good one. The same offer serves an evicted node that returns.
