# A catalog that had filled the disk did not shrink

External script: `catalog-full_voter_never_gets_deletes`. Found by a model-run test of the catalog.

**How it showed.** With no object left, nodes stayed full and unsettled, and in some runs every PUT was still refused.

**Cause.** Runs merged only if their inputs fitted, however little would come out, and the deletes stayed in memory. A voter that is short of space takes no entries, so it never got the deletes.

**Fix.** While merges lack room, the node syncs its deletes and *purges* single runs, oldest first: it writes one again without its dead rows, if a sample says that this is worth it and fits.
One run may take half the disk, so with a third of the rows deleted evenly that freed 2% of it. From format 4 such a run is purged in pieces. The live rows of its first blocks become a run of their own, the manifest notes where the rest begins, and those blocks are punched out once the manifest is durable and no older view is left.

**What failed on the way.** Merging all runs for as long as the output fitted. That passed the tests, but in the script one node had not shrunk when new objects came, and then stayed full. Removing a voter that had fallen behind, so that it could erase its rows, [lost ranges](full-voter-removed.md).

**Cost.** A node that is short of space syncs and samples its runs every 2 s while rows are deleted. Pieces can raise the number of runs to 64, until there is room to merge them. They need a file system that can punch holes.

**Tests.** `purges_free_a_full_disk_whose_rows_are_mostly_deleted_and_revive_no_row` and `deletes_shrink_a_catalog_on_full_disks_and_a_voter_that_gets_none_keeps_its_vote` fail without the fix. Before pieces, the script held only while such voters were removed. With them it held only [by chance](dead-log-leaves-voter-too-full.md).

Pieces have `a_run_whose_live_rows_do_not_fit_is_purged_in_pieces_from_format_4`, `the_blocks_of_a_piece_stay_while_an_older_view_may_read_them` and `a_purge_in_pieces_outlasts_a_failure_or_a_power_cut_at_any_step`. `test_deleting_objects_shrinks_a_catalog_that_filled_the_disk` deletes a third or all on real small disks, and failed for a third before the fix.

**Later.** Purges and pieces were replaced by [the ledger](../space-ledger.md), which keeps the space for a merge of all runs. That space also lets a voter follow deletes after another program has filled its volume.
`test_deletes_make_room_on_a_voter_that_is_too_full_to_follow` was an expected failure before that, and passes unchanged.

**Left.** A voter whose ballast is used up too, by that program or by objects that its range went on taking, still gets no deletes. A fix must let it drop its rows and keep its log and its vote.

Two ways were thought through, and neither was built:

- Letting it take entries that add no rows. One missed PUT stands before all later deletes, so this helps only a voter that was up to date.
- Dropping its rows and fetching a snapshot. The range then has one copy fewer of all its old names until a snapshot fits, which may be never.
