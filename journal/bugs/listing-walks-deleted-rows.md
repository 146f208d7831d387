# A listing walked every deleted row

Script: `clients-emptied_prefix_lists_slowly`.

**How it showed.** Behind 80,000 deleted keys a listing of one key took 21 to 30 ms, against 2 ms. Polling it held up another tenant's PUTs for seconds.

**Cause.** A delete stays in the store until a merge takes in the oldest run, and every scan stepped over each one. Also, a replica's overlay was written out only for its puts,
so deletes of empty objects could pile up there.

**Options.**

| Option | Why not |
|---|---|
| End a page after so many visited rows | The gateway would ask again at once, so the work stays. `DeleteBucket` and the search for a key's latest version cannot stop half way |
| Merge when scans skip many deletes | A full merge rewrites the node's whole catalog, and a queue would ask for one without end. It does nothing for deletes that are still in memory |
| Range deletes in the runs | A new stored format, and the writer does not know that a span is empty |
| **Remember empty spans in memory** | Chosen. The first scan after a start still walks them once |

Only the last was built. The first draft kept one list of gaps for all views, each gap with the batch from which it held. Extending a gap would then have hidden it from every slightly older view,
which is just what concurrent pollers have. So each view carries its own persistent map, and a gap that an older view has found is cut by the puts since.

**Fix.** `catalog/store/gaps.rs`. It serves every scan: listings, garbage, surveys, snapshots and commands. Deletes now count towards a write-out.

**Tests.** `deleted_rows_are_walked_once_though_rows_come_and_go_among_them` counts the deletes that a scan walks: over 19,000 the first time, as every time before, and under 300 afterwards.
`old_and_new_views_that_share_gaps_each_see_their_own_rows` checks the answers.
The first failed with the seek taken out, and the second without the cuts by later puts.

The script holds: behind 80,000 to 320,000 deleted keys a listing took 4.7 to 8.1 ms, against 3.8 to 5.8 ms elsewhere, in a debug build on a busy machine.
