# A crashed upload's chunks stayed until the scrub

It was a stated limit before a test showed it.

**How it showed.** In the simulation, a gateway is killed during an upload. Its chunk was still stored two minutes after the restart, with `delete_grace` at 2 s.

**Cause.** Only the dead process knew that chunk, so only a scrub asked about it.

**Fix.** Each disk remembers its latest 16,384 writes, in equal shares for each gateway. Once a gateway has started again, or is down and evicted, the disk asks the ranges about that gateway's writes, and drops those that they condemn.
A member that has itself restarted remembers none, and loses its copies at its next comparison.

**Not chosen.** Scrubbing the newest segments at each restart of any node would read gigabytes on every node.

**Cost.** A copy of the object's name and a short lock for each write, and about 4 MB for each disk. Each restart makes every disk ask about its share. It was not timed.

**Left.** Chunks that have left that memory on all three members wait for the scrub, as after a power cut of all, or early in a very long upload.

**Test.** `a_crashed_uploads_chunk_goes_before_the_next_scrub`.

**Expected failure.** `test_a_crashed_uploads_chunks_go_though_every_member_restarted` kills all three members during an upload. Its chunks were still stored 40 s later. With the gateway alone killed, they went within 30 s.
