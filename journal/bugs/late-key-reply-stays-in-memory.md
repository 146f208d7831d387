# A late reply left data keys in freed memory

Script: `core-late_key_reply_stays_in_memory`. Found by a model-run test of the core.

**How it showed.** Key nodes stalled for a moment while storage nodes fetched keys in bulk. After a later job, up to 227 of 2,600 data keys of the destroyed versions were in a storage node's memory.

**Cause.** The allocator wipes only the first 20 KiB of a block. The rest of a reply was wiped by a call after decoding, which a reply that nobody waited for never reached. Nor did one that was cut short.

**Fix.** A message's buffer wipes itself when it is dropped, from its first byte on. No path has a call to forget.

**Cost.** None on the usual path, which wiped the same bytes before.

**Test.** `a_payload_is_wiped_though_nobody_takes_it_or_it_is_cut_short` looks at the block as it is freed, and failed before the change.
