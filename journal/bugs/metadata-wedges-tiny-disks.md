# Rows in memory keep deletes from making room on tiny disks

Script: `t6ranges-rows_in_memory_wedge_small_full_disks.py`. Found by a model-run test of the fixes for full disks. It is a gap in [the fix for full catalogs](full-catalog-never-shrinks.md).

**How it showed.** Objects with 8 kB of metadata filled three disks of 100 MiB, a third were deleted, and so on. In three runs of five a node ended for lack of space, and one of those could not open its catalog again.
In a fourth, no delete worked for 40 s. One run on 160 MiB showed neither.

**Cause.** `room_in`, in the catalog's `server/space.rs`, admits new metadata by the disk's free bytes, and leaves out the rows in memory. Those take up to 8 MiB, which is more than such a disk's headroom.
A purge must write them out first, so `is_worth_reclaiming` starts none while they do not fit. That the nodes which ended did so for this reason was only read from the code.

**Fix.** The store earmarks its rows in memory and its runs in [the ledger](../space-ledger.md), so a flush and a merge have their space.

**Test.** `test_deletes_make_room_when_the_rows_in_memory_outgrow_the_free_space` was an expected failure, and passes unchanged. Before the fix: with about 6 MiB of rows in memory and 4.4 MiB free, deleting 15 MB frees nothing, and PUTs stay refused.
With about 1 MiB in memory, the same steps free 14 MiB. Only the script goes on until a node ends.
