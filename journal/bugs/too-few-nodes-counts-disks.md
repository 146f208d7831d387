# Too few nodes counts disks

**This is open.** A model-run test of the design found it, with `repro/open/design-status_misses_too_few_nodes_with_disks`.

**How it shows.** On nodes with several disks, `status` omits the advice `too-few-nodes`.

**The cause, by reading.** `needed_returners` counts disks.

**A proposed fix.** Count nodes. Nothing was tried yet.

**The test.** `test_status_asks_for_a_needed_node_of_several_disks` is expected to fail.
