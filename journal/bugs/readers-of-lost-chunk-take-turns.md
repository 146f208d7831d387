# The readers of a lost object get their answers one by one

**Found by** a model-run test of the limits.

**How it showed.** Twenty readers got their 503 after 2, 4, 6 and so on up to 40 s. At 60 reads a second they piled up, and the tenant's sound objects got `SlowDown`.

**Cause.** `ChunkCache::get_or_fetch` shares only a success. After a failure one waiter begins the next fetch, and the others wait with no deadline.

**Proposed fix.** Give a failure to all who were waiting when the fetch began, and put the read's deadline around the wait.

**Test.** `test_the_readers_of_a_lost_object_get_their_answers_together` is expected to fail.
