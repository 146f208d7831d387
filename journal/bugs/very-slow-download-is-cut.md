# A download at under 5 KB/s can be cut

Found by a model-run test of the S3 clients.

**How it shows.** Readers at 2.5 to 4 KB/s with Linux's default buffers are dropped, though 64 KiB in 30 s should be enough.

**Likely cause.** The client's kernel opens its window about 128 KiB at a time, so the node sees no progress for over 30 s.

**Fix.** On the wire such a client cannot be told from one that has stopped reading. But the timeout is there only to free buffers and connections for others. So a download
now has eight timeouts for each step while half of both are free, and one as before when they are not, or when the node stops. On a crowded node a reader under 5 KB/s can still be cut.

**Tests.** `test_a_download_at_3_kib_a_second_is_not_cut` was an expected failure, and passes. `a_slow_reader_is_served_and_a_trickle_is_not` keeps its numbers, but now on a crowded node.
`a_reader_whose_progress_shows_late_is_served_unless_the_node_is_crowded` has the new limit.

**Expected failure.** `test_a_download_at_3_kib_a_second_is_not_cut_on_a_crowded_node` shows what is left. It has no fix but a longer wait, which would let clients that read nothing hold a crowded node's buffers for as long.
The cut past 240 GiB has no test, for its size. TLS 1.2 cannot change keys within an answer, so the only other choice is to use AES-GCM past its safe limit.
