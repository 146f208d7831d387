# Too few nodes counts disks

A model-run test of the design found it, with `repro/open/design-status_misses_too_few_nodes_with_disks`.

**How it showed.** On nodes with several disks, `status` omitted the advice `too-few-nodes`.

**The cause.** `needed_returners` counted disks.

**The fix.** The advice and the refusal of a departure share `count_staying_nodes`. A node that was given up as a whole is named once.

**The tests.** `test_status_asks_for_a_needed_node_of_several_disks` and `status_asks_once_for_an_abandoned_node_that_is_needed`.
