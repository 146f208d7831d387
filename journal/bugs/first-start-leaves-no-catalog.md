# A crash at the first start left a cluster with no catalog

External script: `power-cut_at_first_start_leaves_no_catalog`.

**Found by** a model-run test of power cuts.

**How it showed.** After two nodes died while they made their databases, no bucket could ever be created.

**Cause.** A half-made database was taken for damage, and the new incarnation that followed founds no range.

**Fix.** If it does not open, and the incarnation has neither a Raft log nor the mark of a sync, it has never held anything and is made again. That costs nothing.

**Test.** `a_database_that_the_first_start_left_half_made_is_made_again` fails with the fix switched off, and passes with it. The script holds.
