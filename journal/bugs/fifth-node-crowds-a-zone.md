# Fifth node crowds a zone

**This is open.** A model-run test of the catalog found it, with `repro/open/catalog-fifth_node_puts_ranges_in_one_zone`.

**How it shows.** With zones of three, one and one storage nodes, every range has its majority in the first. Losing that zone stops reads. `status` shows `zones-shared` beforehand. Add nodes to the small zones.

**The cause, by reading.** `voters_wanted` gives five voters from five nodes on, whatever their zones.

**A proposed fix.** Want five only if they fit with at most two in a zone. Nothing was tried yet.

**The test.** `test_zones_of_three_one_and_one_nodes_outlast_the_first` is expected to fail.
