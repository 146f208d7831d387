# A node that is added to a full cluster frees little

Found by a model-run test of the fixes to jobs and placement.

**How it shows.** Three nodes were full, and a fourth of the same size joined. The groups evened out, but PUTs were refused again after about a quarter of the new room was used. With three new nodes, or much larger disks, the room was there.

**Cause.** That of [scattered deletes](scattered-deletes-free-nothing.md). Each old node gives away a quarter of its groups, which lie in all its segments, and compaction waits for a third.

**Open.** `test_a_fourth_node_makes_room_on_three_full_ones` in `tests/clients/known_issues` is expected to fail.
