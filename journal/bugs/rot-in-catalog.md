# Rot in the catalog was never found, and cost every range

External script: `catalog-rot_in_catalog_is_never_found`.

**Found by** a model-run test that flipped one bit on each node in turn.

**How it showed.** All nodes were settled after each flip. Later reads made one node after another give up its whole catalog, until no replica was left.

**Cause.** Nothing read a large catalog's cold blocks, and any bad block made the node a new incarnation, whatever state its peers were in.

**Fix.** A bad block among objects' rows fails only the reads that need it, and a replica that cannot apply stalls and keeps its vote. Its leader removes it once it has read its own copy whole, and the range is refilled as usual.
Merges stop short of the run until no stored header covers the block, and then drop it. Only then was a scrub safe to add: it runs at each start, which settling waits for, and every `scrub_every`, when it also writes the manifest and the mark again.

A new replica's rows can sort inside the bad block's span, so the store is told of each prefix that the run cannot have. Nothing about damage is stored, so a downgrade cannot misread it.
Mending the block's rows from a peer would need no change of voters, but fails once the replica has stalled on them.

**Left.** Damage to headers and ledgers, or to an index at a start, still costs the node's catalog. Every start reads those, so old rot cannot wait in them. A range with rot on every voter serves but is not mended.

**Cost.** One read of the catalog at each start. A range of three has two voters while it refills.

**Tests.** The three about blocks in `catalog/tests/ranges/damage.rs` fail with the fix switched off, and pass with it. The script holds.

**Expected failure.** `rot_in_different_rows_on_every_voter_is_mended` shows what is left. Each voter has another bad block, and after two minutes they are not all mended.
