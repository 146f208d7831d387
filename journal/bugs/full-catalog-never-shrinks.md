# A catalog that has filled the disk shrinks only once most of it is deleted

Script: `repro/cases/catalog-full_voter_never_gets_deletes.py`. Found by a model-run test of the catalog.

**How it showed.** With no object left, nodes stayed full and unsettled, and in some runs every PUT was still refused.

**Cause.** Runs merged only if their inputs fitted, however little would come out, and the deletes stayed in memory. A voter that is short of space takes no entries, so it never got the deletes.

**Fix.** While merges lack room, the node syncs its deletes and *purges* single runs, oldest first: it writes one again without its dead rows, if a sample says that this is worth it and fits.

**What failed on the way.** Merging all runs for as long as the output fitted. That passed the tests, but in the script one node had not shrunk when new objects came, and then stayed full. Removing a voter that had fallen behind, so that it could erase its rows, [lost ranges](full-voter-removed.md).

**Cost.** A node that is short of space syncs and samples its runs every 2 s while rows are deleted.

**Tests.** `purges_free_a_full_disk_whose_rows_are_mostly_deleted_and_revive_no_row` and `deletes_shrink_a_catalog_on_full_disks_and_a_voter_that_gets_none_keeps_its_vote` fail without the fix. The script held only while such voters were removed.

**Open.** What is left of a run must fit in half the free space, and one run may take half the disk. With a third of the rows deleted evenly, purges freed 2% of a disk. A fix must free a run's blocks as it goes, which needs a new field in the manifest. `test_deleting_a_third_of_the_objects_shrinks_a_catalog_that_filled_the_disk` in `tests/clients/known_issues` is expected to fail.

And a voter with under half its headroom free still gets no deletes, so its rows stay until something else makes room. A fix must let it drop its rows and keep its log and its vote. `test_deletes_make_room_on_a_voter_that_is_too_full_to_follow` is expected to fail.
