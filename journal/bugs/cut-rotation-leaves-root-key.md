# A cut rotation leaves a copy of the root key

Script: `repro/cases/power-cut_in_rotation_leaves_root_key.py`. Found by a model-run test of power cuts.

**How it shows.** The node erased `root.key` as it left, and the draft beside it still had that key.

**Cause.** Only the next save removes a draft. Loading and erasing ignore it (`keys/src/root.rs`).

**Open.** `test_a_key_node_that_leaves_keeps_no_draft_of_its_root_key` in `tests/clients/known_issues` is expected to fail.
