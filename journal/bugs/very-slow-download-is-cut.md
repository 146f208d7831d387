# A download at under 5 KB/s can be cut

Found by a model-run test of the S3 clients.

**How it shows.** Readers at 2.5 to 4 KB/s with Linux's default buffers are dropped, though 64 KiB in 30 s should be enough.

**Likely cause.** The client's kernel opens its window about 128 KiB at a time, so the node sees no progress for over 30 s.

**Why it stays.** On the wire such a client cannot be told from one that has stopped reading: both answer each probe with a closed window. To keep the one, a node would have to keep the other for longer than the promised 30 s.

**Open.** `test_a_download_at_3_kib_a_second_is_not_cut` in `tests/clients/known_issues` is expected to fail.
