# Successor inherits marker

A model-run test of recent fixes found it. It has no script.

**How it showed.** A key node that takes over a dead one's root key file can neither rotate nor erase it. Remove the marker that `root-key rotate` names.

**The cause, by reading.** It came with the fix for shared root keys. `refuse_if_shared` counts an evicted node's marker.

**The fix.** [A root key file that was taken over](taken-over-root-key-is-never-rotated.md) has it.

**The test.** `test_a_key_node_rotates_a_root_key_file_that_it_took_over`.
