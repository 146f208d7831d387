# A read called a chunk lost whose copy was in an unread segment

**How it showed.** Seed 12014863 of 8d5334d7 failed P1's check that no read calls a live chunk lost. A client would have got a 503 after 2 s, which said that no node has a good copy.

**Cause.** A sync failed as one holder started, so a segment stayed unread for some seconds. Such a node told a read that it had no copy. Of the group's two other members, one had just joined it and one was being refilled. Repair and the search before a write-off already allowed for unread segments, but reads did not.

**Fix.** While it has unread segments, a node answers a read of a chunk that it does not find with a disk error. The read then tries again for its full 20 s.

**Cost.** Beside a segment that stays unreadable, a chunk that is really lost, or whose key is lost, can take those 20 s to fail.

**Test.** `a_read_waits_for_a_chunk_that_is_only_in_unread_segments` failed without the fix. The seed now passes too.
