# A `catalog/` on a volume of its own had no ballast

Script: `t6disks-catalog_volume_has_no_ballast.py`. Found by a model-run test of the fixes for volumes.

**How it showed.** Another program filled that volume. A node ended, since it could not write its Raft log, and its next start failed and named `data_dir`. If clients' metadata fills the volume, `node list` shows no trouble.

**Cause.** The only ballast was in `segments/`, and a node's free space and `space` trouble come from that volume alone.

**Fix.** If `catalog/` and `segments/` are on different devices, the catalog keeps a ballast of half its headroom, and makes it only from space above the headroom.
Under a 16th of the headroom it gives that up and logs an error that names the folder. It looks four times a second, and at a start before it writes.

**Cost.** A 32nd of that volume, up to 128 MiB. As with the other ballasts, a write can meet the full volume first, and the node then restarts once; and a program that goes on writing takes that space too.

**Test.** `test_no_node_ends_when_another_program_fills_the_volume_of_its_catalog` fails without the fix and passes with it. It now fills the volume in one step, lest its last writes take the ballast's space.

**Left at first.** A program that goes on writing takes the ballast's space as it comes free, and the node then does not start until there is room (`t9disks-slow_writer_takes_catalog_ballast.py`, from a model-run test of this fix).
Space cannot pass from one file to another without being free for a moment. `test_a_node_starts_beside_a_program_that_goes_on_filling_its_volume` was expected to fail.

No trouble names the volume: `test_status_names_a_full_volume_of_the_catalogs_own` was expected to fail. It was not tried. A `space` trouble also makes other nodes pass this one over for copies, for which it has room.

**Second fix.** With [the ledger](../space-ledger.md), the log's file owns its next blocks, so no space has to pass between files. The new trouble `catalog-space` names the volume, and changes no placement. Both tests pass unchanged.
