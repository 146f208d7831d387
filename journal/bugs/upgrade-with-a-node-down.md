# An upgrade from 0.1.0 stopped the cluster while one node was down

External scripts: `operator-upgrade_with_a_voter_down_stops_cluster`, `operator-eviction_hangs_during_upgrade`.

**Found by** a model-run test of the operator's procedures.

**How it showed.** With one of five key voters down, the second restart of a rolling upgrade left control without a majority. With a storage
node dead in mid-upgrade, its eviction never ended.

**Cause.** A voter of 0.1.0 does not say how its log stands, and recovery believed no such answer. So an upgraded replica needed every voter,
the dead one too. `/readyz` hid that, since it asked only for a lease.

**Fix.** Such an answer counts, as it does in 0.1.0. A key voter is not ready while it recovers, so the manual's loop waits for its vote.

**Cost.** Until the last node is upgraded, a group is only as safe against rolled-back disks as 0.1.0 is.

**Test.** `an_upgraded_voter_recovers_among_the_first_release_beside_a_dead_one`, seen to fail without the fix and pass with it.
Both scripts held.
The change to `/readyz` has no test of its own.
