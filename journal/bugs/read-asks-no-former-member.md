# Read asks no former member

**This is open.** A model-run test of the known limits found it, with `repro/open/limits-read_calls_chunk_lost_after_move`.

**How it shows.** A read can miss a chunk that a move left behind. A group can move on without a chunk that had two copies, if one is damaged and the other's node is down, limps or is silent for 10 s. Reads ask no former member, so they get 503 until that node has handed the chunk over. The gateway's log wrongly says that no node has a good copy.

**The cause, by reading.** `fetch`, in the replicas' `read.rs`, asks only present members, even while the group is in doubt.

**A proposed fix.** Ask former members too, and end such a read as unavailable. Nothing was tried yet.

**The test.** `test_a_chunk_that_a_move_left_behind_is_not_called_lost` is expected to fail.
