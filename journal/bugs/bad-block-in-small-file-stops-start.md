# A bad block in `member`, `owner`, `sealed` or `catalog.mark` stops a start

Found by a model-run test of the [fix for `drops` and `fences`](unreadable-drops-stops-start.md).

**How it shows.** With a read error in one of these files the node exits. It used to name no file.

**Cause.** Their readers pass over damaged bytes, but not over a refused read.

**Done so far.** The error has the file's path. `a_small_file_that_cannot_be_read_is_named` checks that, and the finder's script, which asks for no more, holds.

**Open.** The node still does not start. `member` has two slots, and could be read by blocks as `fences` is. `test_a_node_starts_with_a_bad_block_in_one_slot_of_its_mark` in `tests/clients/known_issues` is expected to fail.
