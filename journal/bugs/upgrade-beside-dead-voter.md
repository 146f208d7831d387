# An upgrade from format 4 beside a dead key voter stops all service

Script: `repro/open/restore-upgrade_beside_dead_voter_stops_cluster`. **Open, with no safe fix.**

**Found by** a model-run test of upgrades.

**How it showed.** With one of three key voters dead, the clean restart of a second one on the new release left control without a majority, until `node skip-recovery`.

**Cause.** 8b37ca8 leaves no restart proof, so nothing shows that the restarted voter's log is whole. The script fails in the same way when the "new" binary is 8b37ca8 itself: the stop comes from the restart, not from the upgrade.

**Why it has no fix.** Let A restart, B run and C be dead. Suppose that C led a later term, committed a revocation with A while B was cut off, and that A's disk then went back to before that term.
A and B now have the same bytes as after an honest restart. Any rule that lets A vote in one case lets it vote in the other, and undoes the revocation. Storage nodes cannot tell the two apart, since an order can be acknowledged before any has stored it.
The proof would have to be written by the process that stops, which is the released one.

**What was done.** The upgrade steps now begin with starting or evicting each node that is down. With b3f03b15 as the old release, which does leave a proof, the script holds.

**Since format 7.** It is the same in a migration. `test_a_migration_beside_a_dead_key_voter_serves` is the expected failure, and the test beside it shows that `skip-recovery` ends the wait.

**Ranges too.** Control records a storage node's clean stop, so a migration usually serves beside a dead one. A node that crashed under the old release has neither that record nor a proof, and its ranges wait in the same way. `test_a_migration_after_a_crash_serves_beside_a_dead_storage_node` is the expected failure. Its fixture is a cluster of 8b37ca8 in which two storage nodes were killed.
