# A reload traded a shard that its chunk still needed

**Found by** reading the code, after [a related fix](old-shard-is-replaced-unasked.md). A test on real stores then showed it.

**How it showed.** A node took a second seat while the segment with its first seat's shard stayed unread. It began to move back, and other members lost their shards. Once the segment could be read, the first shard took the second's place. The member that it replaced had the first too, so the chunk could no longer be decoded.

**Cause.** Of two sound shards, a reload kept that of the node's seat, and asked nobody.

**Fix.** It keeps both, and the segment stays unread. Repair asks the witnesses, as before any exchange of shards, and then lets the reload choose.

**Cost.** A crash just after an exchange of shards leaves one segment unread for a few seconds. If the witnesses have too few shards, both records stay on the disk, but only the one in the index can be read. After a restart that is the older.

**Test.** `rule_10_a_reload_trades_a_second_seats_shard_only_if_the_chunk_can_do_without_it`.
