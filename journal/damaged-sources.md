# A source with a damaged or forged copy is no witness of it

**Problem.** Two of three members cover every acknowledged write only if they can read it. Summaries and lists left
damaged copies out, so a fill could not tell "never had it" from "cannot read it". [Three seeds](simulation.md) ended
with one good copy. Lists also carried ids alone, so a forged copy stood for the chunk: a new member could take it,
and the former member then dropped the good one.

## Damage

Lists now include damaged copies, and a comparison says whether the source has a segment that it could not read at all.

| Option, when a source withholds a chunk | Verdict |
|---|---|
| Wait for all three members | With one dead, a single bad record would keep the group closed, and every other chunk of it on two copies |
| Only survey again after every move | It protects the key but not the chunk, and a rebalance would restart every job's survey without end |
| **Wait for every member that is up. If that is still too few, finish, and tell control, which voids its proofs** | Chosen. The former member keeps any damaged copy that no member has, since a start reads it again |

These were weighed by argument. Two mistakes in the first version were found by tests:

- Voiding a proof did not start the next survey, so the job hung (one of the first 64 seeds).
- A copy with read errors was given up after `evict_after` if no other member knew the chunk. After a fill in doubt that may be
  a live chunk's last copy. Waiting for nodes that are down closed one such case, and a model's review found another (a wiped member
  beside one that had missed the write). Now no copy that may yet be read is given up; the blocker names the eviction that clears it.

A model's review also found that a former member dropped whatever it had after its offer, including copies from a segment that became
readable during it. It now drops only what it listed before.

Garbage whose head was damaged on two nodes blocked a job for ever, as each node waited for the other to forget it. A head
that fails its checksum has lost the wrapped key, so copies that are all like that may go.

## A refill beside an unread segment

Seed 181308653 (on 88f769a) ended with every node settled and one copy of a chunk. One holder had failed syncs as it started, so its segment
was unread; then the other's disk was emptied, and its refill ended in doubt. An operator would have felt free to take out the next disk.

| Option | Verdict |
|---|---|
| Every fill waits 30 s for unread segments | Built first. It passes the seed, and leaves the same fault behind a timer |
| A node with unread segments is not settled | It needs a new field in each renewal, and the refilled node would still be a witness without the chunk |
| **A refill waits as long as it takes; a move does not** | Chosen. A refill closes no group and has already copied all that can be read, so waiting costs only its say. A move takes no copy away |

## Forgery

A range now condemns a live chunk's id with another digest, as it does any chunk that it does not list. Anti-entropy and the
scrub asked it about every copy already, so they refuse and remove forged ones at no new cost. Lists carry digests (32 bytes a
copy, from 16), two copies that differ are put to the range, and a fetched record must have the digest that was asked for
before it reaches the door.

A forgery that claims the right digest is seen only by opening it. To open every repaired copy would cost a key call for each, and
was not built: once the key is revoked, every export and rewrite opens it anyway.

## A lost member beside an old disk

The refill could finish in doubt here too, but then a node would be a witness without having caught up, which P6 forbids. It
stays the operator's decision. The blocker names the way out, and a scenario now walks it.
