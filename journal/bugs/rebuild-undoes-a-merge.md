# A rebuild undid a merge, and lost the writes after it

**Fixed for a survivor that keeps running.** A model found it by reading the code, and it was shown in the catalog's tests. It has no script.

**How it showed.** The remaining voter had logged a merge and an acknowledged write to the absorbed half, and had applied neither. After the rebuild both halves were ranges again, and the write was gone.

**Cause.** A follower applies commits in batches, so its leader can die first. Control plans from what the replicas have applied. The rebuild raises the range's generation, which makes it refuse the logged merge, and the write then lies outside it.

**Fix.** Before a node lists its replicas, each one with a merge in its log applies all that it has heard to be committed. The append that brings a later write also announces the merge's commit. Other replicas apply nothing, so a logged split still [founds no range](rebuild-applies-a-split.md).

**Cost.** The list waits up to two seconds for such a replica.

**Left.** A survivor that restarts forgets which entries are committed. If it had not stored the merge's result by then, the rebuild still undoes it. From format 7 the dry run, the question and the audit name that merge: `a_list_of_replicas_names_the_merge_that_a_rebuild_would_undo`.

| Option for that | Result |
|---|---|
| Take every logged merge for committed when listing | Built and run. The expected failure below ended, but `a_list_of_replicas_applies_no_merge_that_a_majority_lacks` failed: a dry run made a follower of a living range apply an entry that a later leader may drop |
| Take a later write to the absorbed half as proof | Not built. A client with a descriptor from before the split sends such a write while the merge is undecided |
| Let the order commit the log first, and plan again | Not built. It needs a rebuild in two steps that outlasts a crash between them, and must still refuse a merge that was dropped, after which the other half thawed |

**What failed on the way.** The first test passed without the fix. The merged range had split again, and a client that tried the frozen half first gave the follower time to apply.

**Tests.** `a_rebuild_keeps_the_writes_after_a_merge_that_the_survivor_had_not_applied` fails without the fix. `a_rebuild_keeps_the_writes_after_a_merge_that_a_restarted_survivor_had_not_applied` is expected to fail.
