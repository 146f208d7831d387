# A `catalog/` that was mounted under running nodes cost them their catalogs

Script: `t6disks-late_catalog_mount_loses_catalog.py`. Found by a model-run test of the [fixes for missed mounts](missed-mounts-still-lost-catalogs.md).

**How it showed.** The nodes started on the folder beneath, and a copy from before that start was mounted seconds later. All gave up their disks at once, and no object read.

**Cause.** `catalog/` was held open and compared with its path only if it was a mount at the start. So the volume's stamp passed for a folder that had gone back.

**Fix.** It always is, as `segments/` is. The node exits, and at its next start an old folder waits.

**Not taken.** Merely restarting when a stamp goes back under a running node. If the whole directory is overwritten in place, the stamp's note goes back too, and a start would see nothing.

**Test.** `test_a_catalog_that_is_mounted_late_costs_no_node_its_disk` fails without the fix and passes with it. The script holds.
