# A full data directory beside mounts ended its node

A model-run test of power cuts and volumes found it. Its script is `repro/open/power-full_data_dir_beside_mounts_ends_node`.

**How it showed.** With `catalog/` and `segments/` on mounts, a full data directory restarted the node at each split, and `status` did not name it.

**The cause.** Each sync of the catalog replaced `catalog.mark` there, and nothing measured that volume.

**The fix.** On a full volume the mark is overwritten in place. A torn one costs nothing, as the rows have the same count. The trouble `catalog-space` now covers this volume too.

**The cost.** None.

**The test.** `test_a_full_data_directory_beside_mounts_does_not_restart_its_node`.
