# A crashed upload's chunks stay until the scrub

**Open.** It was a stated limit before a test showed it.

**How it shows.** In the simulation, a gateway is killed during an upload. Its chunk is still stored two minutes after the restart, with `delete_grace` at 2 s.

**Cause.** Only the dead process knew that chunk, so only a scrub asks about it.

**Test.** `a_crashed_uploads_chunk_goes_before_the_next_scrub` is expected to fail.
