# A node cannot start on a tiny disk that its own metadata filled

Script: `t4space-own_metadata_stops_small_disk.py`. Found by a model-run test of the fixes for full and bad disks.

**How it shows.** Metadata filled a disk of 105 MiB, the smallest of three. Objects were deleted, and the node was killed again and again. In two runs of three it could not open its catalog any more, and in the third it kept restarting. Without the kills it held, as it did in one run each with 200 and 250 MiB.

**Likely cause**, from reading only. The headroom shrinks with the disk, to 6.5 MiB here. The catalog's steps do not: a flush has 8 MiB, and the log had 57 MB. A start must write before it can free anything.

**Open.** `test_a_node_starts_on_a_tiny_disk_that_its_own_metadata_filled` in `tests/clients/known_issues` is expected to fail.
