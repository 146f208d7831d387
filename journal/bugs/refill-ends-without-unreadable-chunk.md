# A refill ended without a chunk that only an unreadable member had

**How it showed.** One of 150 fresh seeds with copies failed P1. A chunk was written while one member was cut off. A second member lost its disk, and was refilled while the third could not read. The refill ended in doubt, and the new disk was a witness without the chunk. It was first taken for a gap in the oracle, but P1 allows that only to a move.

By its code, 0.3.0 does the same: it has the same rule for the end of a fill.

**Cause.** A source answered `Damaged` both for bytes that are wrong and for bytes that its disk did not give. A fill took either as final. Under a code it did likewise when a shard's holder was down, or no key node gave the key to decode with.

**Fix.** A source reads a damaged copy once more, as a write-off's search does, and names those that are not ruined in `Copies.unread` (format 7). A refill that would end in doubt goes on while any of these keeps a chunk from it:

- a copy that was not read;
- enough witnesses to complete its shards that have not answered, and are not abandoned;
- a key that no key node answers for.

A chunk that is ruined, or whose key is lost, still ends the refill in doubt. Moves are unchanged. In format 6 no source names a copy, so a refill of copies ends as it did.

| Option | Verdict |
|---|---|
| Let the oracle judge a refill as it does a move | It weakens P1 |
| Wait for a fixed time | It leaves the same fault behind a timer |
| Wait for every withheld chunk | A chunk that is lost, or a lost key, would keep the member from counting for good |
| Ask the sources for a search after the fill | A read error that has passed in between looks like a lost key: a sound copy that was not supplied |
| Answer `Io` for a failed read | Moves would wait too, and they keep their group closed |
| **The reply says which copies were not read** | Chosen. A refill [already waits](../damaged-sources.md#a-refill-beside-an-unread-segment) so for a whole segment |

**The price.** The member does not count in that group meanwhile. A group of copies still has two witnesses, so other tenants' jobs end. By the code, a coded group that is left with fewer than `safe` holds up their jobs until the wait ends.

A block that never reads again cannot be told from one that will. That wait ends when the object is deleted, or when its holder is told to leave. Where five other disks can take groups, a move takes over after 30 s, as for any slow refill, if it [keeps the zones apart](waiting-refill-crowds-a-zone.md). `status` shows `repair-waits` and `node list` shows `fill-failing`, with the chunk and its holder. A group without a majority of witnesses does not wait, since it takes no writes and could not move off the bad disk.

**Tests.** `rule_10_a_refill_waits_for_a_chunk_that_a_member_cannot_read_for_now` failed P1 before the fix. The other scenarios in `refills.rs` walk each way out of the wait. `rule_10_a_refill_waits_while_no_key_node_gives_the_key_to_decode_with` and `rule_11_a_refill_beside_a_rollback_waits_for_a_member_that_is_down_or_else_abandoned` have the other causes.
