# A running node whose segment files were deleted stayed settled

Found by a model-run test of the storage nodes.

**How it showed.** After `rm segments/*` it had no copy, and `node list` still called it settled.

**Cause.** Comparisons use the index in memory, and nothing checked that a segment's name still led to a file.

**Fix.** Every 30 s the store lists its folder. If a segment with live copies is not there, the node restarts, and its comparisons then find what it lacks.

**Cost.** One listing of the folder every 30 s. Until the next, the node is still called settled.

**Test.** `a_node_restarts_once_a_segments_file_is_deleted_under_it`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
