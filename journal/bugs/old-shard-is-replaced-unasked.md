# A returning node replaced a shard that it could not read, and asked nobody

**Found by** reading the code, beside [a related bug](former-member-drops-unread-copy.md). Tests on real stores then showed both ways.

**How it showed.** A node returned to a coded group in another seat. It still had its old seat's shard of a chunk that had only `needed` shards. It fetched the new seat's shard from the member that it replaced, and the old one went. The chunk could no longer be decoded.

**Cause.** The node asked the witnesses only about an old shard that its index called sound. It passed over one whose last read had failed. It did not know of one in an unread segment, and the later reload kept the seat's shard of the two.

**Fix.** It asks about any old shard that is not ruined. While it has unread segments, it asks about each shard that it fetches, as though it had an old one.

**Cost.** A node with unread segments makes one more round of calls for each fetch of shards.

**Tests.** `rule_10_a_returned_node_keeps_a_needed_shard_that_it_fails_to_read`, and `rule_10_a_returned_node_keeps_a_needed_shard_that_is_in_an_unread_segment`.
