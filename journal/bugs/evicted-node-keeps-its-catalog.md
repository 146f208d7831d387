# A node that stays evicted keeps its catalog

Open. A model-run test suspected it from reading. It has no script.

**How it showed.** A storage node was stopped, evicted by an operator, and started again. After 30 s it was listed as evicted and settled, with no ranges, and still had the rows and the Raft log of its earlier incarnation. They hold names and metadata, and no object's data.

**Cause**, by reading. `server/earlier.rs` removes an earlier catalog only once each range has answered a read, and an evicted node is told nothing about ranges. So it waits until `node resume`.

**Not tried.** It could erase them with its segments. But after a restore of control, a node can count as evicted and have the last rows of a range, so that needs a proof of its own.

**Test.** `test_a_node_that_was_evicted_while_down_erases_its_replicas` is expected to fail.
