# A restore beside a dead storage node stops its ranges

Found by a model-run test of the operator's tools. It is open.

**How it shows.** After `node resume` of the dead node, all others are up, but each range that had a voter on it waits. Only `node abandon` ends that.

**Cause.** A restore lifts every start above the new era. A restart proof takes a gap in the starts for a start that ran elsewhere, so every voter is unsure at once, as after a power cut.

**Not fixed yet.** To keep the proof across an era, control must rule out that a copy of the disk ran after it. The stored views say only that a node has started, and not which start was its last. So that fix would let a proof vouch for an old image. It needs the latest start in what storage nodes store, or the word of the range's other voters. Neither was built.

**Test.** `test_a_restore_beside_a_dead_storage_node_serves` is expected to fail.
