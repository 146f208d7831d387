# Damage to one small file costs a node's catalog, and is found only at a start

Open. What the fixes for rot in [the catalog](rot-in-catalog.md) and in [the Raft log](rot-in-the-raft-log.md) left; found by reading them.

**How it shows.** On each of three running nodes, `catalog.mark` or `manifest` is damaged, or the Raft log's file is deleted. All stay settled. After a crash of all three, each gives up its catalog, and the object does not read.

**Cause.** The first two files are read only at a start, though a scrub writes them again. The log's check takes a missing file for one that was just replaced.
By the code, a bad block in a range's header or ledger rows also costs the whole catalog. That has no test yet.

**Test.** `test_damage_to_a_running_nodes_catalog_is_found_before_a_power_cut`, seen to fail for each of the three files.
