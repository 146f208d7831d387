# A node that stays evicted keeps its catalog

A model-run test suspected it from reading. It has no script.

**How it showed.** A storage node was stopped, evicted by an operator, and started again. After 30 s it was listed as evicted and settled, with no ranges, and still had the rows and the Raft log of its earlier incarnation. They hold names and metadata, and no object's data.

**Cause**, by reading. `server/earlier.rs` removes an earlier catalog only once each range has answered a read, and an evicted node is told nothing about ranges. So it waits until `node resume`.

**Fix.** It asks a member, which reads every range through a majority and checks that none has a voter on the evicted node (`server/earlier/evicted.rs`).
That is the proof that a member has for its own earlier catalogs. The answer is one word, since even a range's bounds are names. The node then erases its catalogs, and any replica of its present incarnation, and tells control.
Once it has also erased its copies, key nodes refuse it its sealing key until `node resume`.

| Option | Why not |
|---|---|
| Erase with the segments, on the eviction's proof | The ranges may have lost disks since, and a restored control may take a node for evicted that has the last rows |
| Control judges by its directory | That is only what ranges last reported, and is old after a restore |
| Refuse the key from the eviction on, and erase without it | The node could no longer offer its copies first, which an abandoned node must, and which has saved chunks after a later loss |
| Give the key again to a node that shows an unerased disk | Whoever has the identity can claim that. `status` names such a node, and `node resume` lets it hand over |

A node that starts on an empty directory while its disk is not mounted would lose its key by this, so control waits while the disk that it was evicted with has not come back.

At first a drained node was refused too. A scenario that gives one an old disk then waited for ever, and nobody had called that node untrusted, so it keeps its key.

**Left.** A node that never says that it has erased its disk, as one in the wrong hands will not, keeps its sealing key until the CA is replaced.

**Tests.** `test_a_node_that_was_evicted_while_down_erases_its_replicas` fails with the release before the fix, and passes unchanged.
`a_node_evicted_while_down_erases_its_catalog_once_that_is_safe_and_then_gets_no_key` also keeps the catalog while no range has a majority.
