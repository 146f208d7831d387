# A bad block in a small file stopped a storage node's start

External scripts: `known-unreadable_drops_stops_start`, `store-unreadable_drops_log_stops_node`. Found by model-run tests of the stated limits and of the store.

**How it showed.** With a read error in `segments/drops`, the start ended with that error, and named no file.

**Cause.** Damage in the log was passed over, but a refused read was not. The same held for `fences`.

**Fix.** A log that the disk refuses is removed for good, as new segments may get the numbers that it names. A refused block of `fences` counts as a damaged slot, and the file is written afresh. Other errors name the file.

**Cost.** Dropped copies come back until the scrub finds them, and a running job's totals on that node start again.

**Test.** `a_bad_block_in_the_log_of_drops_stops_no_start_and_the_log_cannot_come_back` and `a_bad_block_in_the_fences_stops_no_start_and_keeps_the_other_slot` failed without the fix and pass with it. Both scripts hold.
