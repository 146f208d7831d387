# A bad block in `member`, `owner`, `sealed` or `catalog.mark` stopped a start

Script: `finds/t2jobs-bad_sector_in_small_file_stops_start.py`. Found by a model-run test of the [fix for `drops` and `fences`](unreadable-drops-stops-start.md).

**How it showed.** With a read error in one of these files the node exited, and named no file.

**Cause.** Their readers passed over damaged bytes, but not over a refused read.

**Fix.** The last three are treated as if they were damaged. `member` keeps a second copy of each slot, and is read by blocks.

**Not taken.** Reading whichever of the two slots is left. It may be the older, which makes a new incarnation, so a read error that passes could cost every disk at once.
For that reason a node still does not start if neither copy of a slot can be read, and names the file.

**Cost.** One more block written with each renewal, under the same sync.

**Tests.** `no_one_bad_block_hides_the_latest_counter_or_stops_a_start`, `sealed_rows_open_beside_a_damaged_or_unreadable_mark` and `a_small_file_that_cannot_be_read_is_named`.
The first two were seen to fail with the fix switched off, and to pass with it. The script holds.
