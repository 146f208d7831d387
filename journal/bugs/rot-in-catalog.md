# Rot in the catalog was never found, and cost every range

External script: `catalog-rot_in_catalog_is_never_found`.

**Found by** a model-run test that flipped one bit on each node in turn.

**How it showed.** All nodes were settled after each flip. Later reads made one node after another give up its whole catalog, until no replica was left.

**Cause.** Nothing read a large catalog's cold blocks, and any bad block made the node a new incarnation, whatever state its peers were in.

**Fix.** A bad block among objects' rows fails only the reads that need it, and a replica that cannot apply stalls and keeps its vote. Its leader removes it once it has read its own copy whole, and the range is refilled as usual.
Merges stop short of the run until no stored header covers the block, and then drop it. Only then was a scrub safe to add: it runs at each start, which settling waits for, and every `scrub_every`, when it also writes the manifest and the mark again.

A new replica's rows can sort inside the bad block's span, so the store is told of each prefix that the run cannot have. Nothing about damage is stored, so a downgrade cannot misread it.
Mending the block's rows from a peer would need no change of voters, but fails once the replica has stalled on them.

**Left.** Damage to headers and ledgers, or to an index at a start, still costs the node's catalog. Every start reads those, so old rot cannot wait in them.

**Cost.** One read of the catalog at each start. A range of three has two voters while it refills.

**Tests.** The three about blocks in `catalog/tests/ranges/damage.rs` fail with the fix switched off, and pass with it. The script holds.

## Rot on every voter

No leader had a sound copy to send, so such a range served but was never mended.

**Fix.** A replica that has been damaged for a minute, and leads, splits its range at the first name after its last bad block. The right half is sound there. The left half is sound on any voter whose damage lies further right, and the usual removal then mends both.
With several bad blocks on each voter this repeats. It cuts after the damage and not before it, so that the leader can send the child to a founder that has stalled. Nothing new is stored or sent.

**What failed on the way.** With the same rows bad on every voter, the small sound half merged back. A merge copies the left range's rows, so all its voters stalled, and the right half stayed frozen. A damaged leader now agrees to no merge.

**Left.** Names that are bad on every voter are lost. A bad block that holds the last rows of one of the range's tables leaves its voter no place to cut, so a range stays unmended if that is so on the voters whose damage comes first.

**Tests.** `rot_in_different_rows_on_every_voter_is_mended` was an expected failure, and now also reads every version. `rot_in_the_same_rows_on_every_voter_costs_no_replica_and_few_splits` failed without the check of the merge.
