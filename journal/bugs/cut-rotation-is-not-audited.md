# A rotation of root keys that was cut is never audited

External script: `power-cut_in_rotation_is_never_audited`. Found by a model-run test of power cuts.

**How it shows.** Every key node had a new root key, and the audit had no entry about it.

**Cause.** The node that serves the order records it only after all have answered (`admin/src/api/key_nodes.rs`).

**Fix.** The order goes into control's log as `begin-root-key-rotation`, with the admin and the nodes, before any node is called. A rotation that was cut still has no entry with its new fingerprint.

**Test.** `test_a_rotation_of_root_keys_that_was_cut_is_audited` in `tests/clients/known_issues`. It failed before the fix, and passes with it. The script holds.
