# Fifth node crowds a zone

A model-run test of the catalog found it, with `repro/open/catalog-fifth_node_puts_ranges_in_one_zone`.

**How it showed.** With zones of three, one and one storage nodes, every range had its majority in the first. Losing that zone stopped reads.

**The cause.** `voters_wanted` gave five voters from five nodes on, whatever their zones.

**The fix.** Such zones get three voters, and `status` warns with `zones-too-small`. The same mistake was in two more places. A range grew into the large zone while a node of a small one was down, and a range that shrank chose its three without regard to zones.
Founding a cluster places ranges in a logged command, so the number of voters changes only with format 6.

**What it costs.** In such a cluster, two failed nodes in different zones can stop a range. No layout there outlasts both that and the loss of a zone.

**The tests.** Control's `range_zones` tests, and `test_zones_of_three_one_and_one_nodes_outlast_the_first`.
