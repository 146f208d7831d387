# Range shrinks onto dead voters

**This is open.** A model-run test of the catalog found it, with `repro/open/catalog-shrinking_range_keeps_dead_voters`.

**How it shows.** A range can shrink onto dead voters, and stop for good. Two of five storage nodes must die, and a third be drained within 5 s. No command mends it.

**The cause, by reading.** `move_to` counts every present voter as ready without hearing from it, and so logs a change that can neither commit nor be taken back.

**A proposed fix.** First commit an entry on a majority of the new voters. Nothing was tried yet.

**The test.** `test_a_range_does_not_shrink_onto_dead_voters` is expected to fail.
