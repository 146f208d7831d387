# The readers of a lost object get their answers one by one

**Found by** a model-run test of the limits.

**How it showed.** Twenty readers got their 503 after 2, 4, 6 and so on up to 40 s. At 60 reads a second they piled up, and the tenant's sound objects got `SlowDown`.

**Cause.** `ChunkCache::get_or_fetch` shares only a success. After a failure one waiter begins the next fetch, and the others wait with no deadline.

**Fix.** A failure goes to all who were waiting when its fetch began (`net/fetches.rs`). Later ones wait for a second fetch, since the first may have failed for a cause that has passed. That alone leaves up to 40 s of readers if the holders are silent. So after 3 s only 32 wait, and the others get the last failure at once. That is remembered for 3 s after the last waiter, since one failure can send all 32 away, and the first build then let the next readers pile up again. Readers of such a chunk also take no turn. Beside another tenant they had still piled up in that queue, in 2 runs of 22. Access keys' secrets were fetched in the same way, and have the same fix.

The 503 also said that the store "did not answer", though every holder had. It now says that there are too few good copies.

**Cost.** A lock and a channel for each miss of the cache. If a sound chunk takes over 3 s, its further readers get 503 instead of waiting.

**Test.** `test_the_readers_of_a_lost_object_get_their_answers_together` and `test_a_crowd_leaves_the_gateway_to_others` failed without the fix. `readers_of_what_is_lost_wait_for_two_fetches_at_most_and_do_not_pile_up` runs in simulated time.
