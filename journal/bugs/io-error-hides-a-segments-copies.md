# One I/O error hid all the copies of a segment

A model found it by reading the code, and a unit test then showed it.

**How it showed.** A segment with no footer, as after a crash, has a block that gives a plain I/O error. It stayed unread, and none of its copies could be read or repaired from. If one was its chunk's last, reads failed and a job waited for as long.

**Cause.** Such a segment loaded whole or not at all, since nobody knows what the block holds.

**Fix.** Each later try now takes in the records that it could read, unless the index has their chunks elsewhere. The segment still counts as unread, so the node does not say that it lacks a chunk, and a job [gives it up](bad-block-stops-job.md) only after a survey.

**Not chosen.** To take them in at the start itself. Peers may have supplied the same chunks again, and two records cannot be compared while one file has a bad block. The sound segment would then be unread too.

**Left.** The file stays while its bad block does, until a job or a departure gives it up. It [holds up no repair](../unread-segments.md) meanwhile. Over 256 such blocks in one read still end a try before it has found any record, which has no test.

**Test.** `a_segment_that_an_io_error_leaves_unread_still_gives_its_other_copies`.
