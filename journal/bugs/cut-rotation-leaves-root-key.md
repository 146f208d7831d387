# A cut rotation leaves a copy of the root key

External script: `power-cut_in_rotation_leaves_root_key`. Found by a model-run test of power cuts.

**How it shows.** The node erased `root.key` as it left, and the draft beside it still had that key.

**Cause.** Only the next save removes a draft. Loading and erasing ignore it (`keys/src/root.rs`).

**Fix.** A node that leaves overwrites and removes the draft first. Loading still leaves it alone, since `backup create` loads the key beside a rotation that may be running.

**Test.** `an_erasure_leaves_no_draft_of_a_rotation_that_was_cut_short`. It failed with the fix switched off, and passes with it. The script holds.
