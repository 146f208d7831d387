# Resume revives removed disk

**This is open.** A model-run test of storage found it, with `repro/open/store-resume_revives_removed_disk`.

**How it shows.** `node resume` of a stopped node revives a disk that was drained and removed. Jobs wait for that disk, and certificates call it unerased. Start the node before you resume it.

**The cause, by reading.** For a node that does not run, `change_node` passes the order to every disk that it ever had.

**A proposed fix.** Resume only the disks that left with the node. Nothing was tried yet.

**The test.** `test_resuming_a_stopped_node_does_not_revive_its_removed_disk` is expected to fail.
