# One start without the mounts of `segments/` lost the catalog

Found by a model-run test of the storage nodes.

**How it showed.** All three nodes started once before those volumes were mounted. With every file back, no object read, and `rebuild-ranges` found no replica.

**Cause.** A node whose folder was empty gave up its whole disk at once and for good, whatever the others did. An empty `catalog/` had the same end.

**Fix.** It first waits until, for two leases, no other storage node is being refilled, or runs with no lease. If the folder comes back meanwhile, it restarts with its disk whole. [Later finds](missed-mounts-still-lost-catalogs.md) changed what it waits for.

**What failed on the way.** Waiting for every member of its groups to be up was dropped unbuilt. Beside one dead node it would have waited for ever.

**Cost.** A node whose folder is really gone starts two leases later.

**Test.** `nodes_that_all_start_without_one_folders_mount_give_up_no_disk`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
