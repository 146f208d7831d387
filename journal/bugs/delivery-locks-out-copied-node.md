# A delivery locks out a node that was set up by copying

External script: `operator-delivery_locks_out_copied_node`. Found by a model-run test of the operator's procedures.

**How it shows.** The restart ended with "its join token expired", long after a delivery that had looked fine.

**Cause.** Control ignores a start that has no token, and so keeps the first host on record (`state/tokens.rs`). The delivery then looks like a third host's first use.

**Fix.** From format 4 such a start is noted as a host with no number, as an earlier release's is, so the next token counts as its renewal.

**Test.** `a_node_that_was_set_up_by_copying_restarts_after_a_delivery`. It failed with the fix switched off, and passes with it. The script holds.
