# A node that was added to a full cluster freed little

Found by a model-run test of the fixes to jobs and placement.

**How it showed.** Three nodes were full, and a fourth of the same size joined. The groups evened out, but PUTs were refused again after about a quarter of the new room was used. With three new nodes, or much larger disks, the room was there.

**Cause and fix.** Those of [scattered deletes](scattered-deletes-free-nothing.md). Each old node gives away a quarter of its groups, which lie in all its segments, and compaction waited for a third.

**Test.** `test_a_fourth_node_makes_space_on_three_full_ones`, on real processes.
It was expected to fail before, and passes now.
