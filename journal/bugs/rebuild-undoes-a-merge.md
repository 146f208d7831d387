# A rebuild undid a merge, and lost the writes after it

A model found it by reading the code, and it was shown in the catalog's tests. It has no script.

**How it showed.** The remaining voter had logged a merge and an acknowledged write to the absorbed half, and had applied neither. After the rebuild both halves were ranges again, and the write was gone.

**Cause.** A follower applies commits in batches, so its leader can die first. Control plans from what the replicas have applied. The rebuild raises the range's generation, which makes it refuse the logged merge, and the write then lies outside it.

**Fix.** Before a node lists its replicas, each one with a merge in its log applies all that it has heard to be committed. The append that brings a later write also announces the merge's commit. Other replicas apply nothing, so a logged split still [founds no range](rebuild-applies-a-split.md).

**Cost.** The list waits up to two seconds for such a replica.

**A survivor that restarts** forgets which entries are committed. From format 8 its log proves that. A leader logs no client's commit while a merge of its own may be uncommitted, and marks the merge as such. So a commit behind it, or any order of a later term, shows that it was committed, and a start applies that much.
It costs an idle range's clients one round trip, and each start one more decoding of its unapplied entries. A merge that an earlier format logged has no mark. The dry run, the question and the audit then name it: `a_list_of_replicas_names_the_merge_that_a_rebuild_would_undo`.

| Other option | Result |
|---|---|
| Take every logged merge for committed when listing | Built and run. The expected failure below ended, but `a_list_of_replicas_applies_no_merge_that_a_majority_lacks` failed: a dry run made a follower of a living range apply an entry that a later leader may drop |
| Take a later write to the absorbed half as proof | Unsound while leaders log such writes early, as a client with a descriptor from before the split sends them. The fix removes that objection |
| Let the order commit the log first, and plan again | Not built. It needs a rebuild in two steps that outlasts a crash between them, and must still refuse a merge that was dropped, after which the other half thawed |

**What failed on the way.** The first test passed without the fix. The merged range had split again, and a client that tried the frozen half first gave the follower time to apply.

**Tests.** `a_rebuild_keeps_the_writes_after_a_merge_that_the_survivor_had_not_applied` fails without the fix. `a_rebuild_keeps_the_writes_after_a_merge_that_a_restarted_survivor_had_not_applied` was an expected failure. `a_list_of_replicas_applies_no_merge_that_a_majority_lacks` fails if clients' commits do not wait.
