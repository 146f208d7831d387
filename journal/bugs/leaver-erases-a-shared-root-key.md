# A key node that left erased the root key file of all

External scripts: `operator-leaver_erases_shared_root_key`. Found by a model-run test of the operator's tools.

**How it showed.** The voters' root keys were links to one file. One voter was evicted, and after the next stop no voter could open its key files.

**Cause.** Nothing tied the file to a node.

**Fix.** Each node leaves a marker beside the file. A file with another's marker, with a second hard link, or that is mounted by itself is neither erased nor rotated.

**Not chosen.** Refusing the start, which would stop a cluster that runs so today. A lock, which a stopped node does not hold.

**Cost.** A node that leaves no longer overwrites a key file that it cannot remove. It logs that file.

**Test.** `test_a_node_that_leaves_keeps_a_root_key_file_that_others_use` failed before the fix. `a_file_that_another_node_may_use_is_neither_replaced_nor_erased` also covers rotations and hard links.
