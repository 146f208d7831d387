# A node that started late after a restore ended a retention early

Found by a model-run test of the fixes to key nodes and restores. Script: `t6keys-late_node_after_restore_shortens_retention.py`.

**How it showed.** The storage nodes were down for a minute before control was lost. A retention and a delayed destruction were set after the restore, a learner then started, and all wall clocks jumped. Both ended about a minute early.

**Cause.** Any node's first start after a restore moved the steady clock up to its disk's reading, also once periods had been set on that clock.

**Fix.** A storage node's reading is logged as control reads its disk, before anything is served. A later one only adds to the known downtime.

**Cost.** A retention from before the restore ends late by the time for which only key nodes, or disks that were given up, had run.

**Test.** `a_node_that_starts_once_a_restored_control_serves_does_not_move_its_steady_clock` was seen to fail without the fix and to pass with it, and the script holds.
