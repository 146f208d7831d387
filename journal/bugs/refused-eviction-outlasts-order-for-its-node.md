# A disk's refused eviction outlasted an order for its node

External script: `repro/open/design-refused_eviction_outlasts_order_for_its_node`. Found by a model-run test of the design.

**How it showed.** The eviction of `storage-1/0` was refused, and `storage-1` was resumed. The repeat of the eviction then applied.

**Cause.** The table of orders compared ids, and a whole node has another id than each of its disks.

**Fix.** From format 6 an order overtakes another if the two mean any one disk.

**Cost.** None.

**Test.** `orders_for_a_node_and_for_one_of_its_disks_overtake_each_other`.
