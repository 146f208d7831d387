# A rebuilt range kept old states of its buckets

External scripts: `repro/open/catalog-rebuilt_range_ignores_versioning` and `repro/open/catalog-rebuilt_home_wedges_bucket`. Found by a model-run test of the catalog.

**How it showed.** A range was rebuilt from a voter that had missed a bucket's change. If it held the bucket's keys, versioning showed as enabled while overwrites destroyed versions. If it held the home, the next change never ended, and `ListBuckets` got 409.

**Cause.** A home and its copies are in different logs, and nothing compared them once a change was installed.

**Fix.** A rebuild marks the tenants that the range's ends cut through, since any other has gone back as a whole. Splits and merges carry the marks. The leader holds those tenants' writes back. A range with homes reads every copy, and has each home adopt the highest epoch. Any other waits for the homes, and installs their states.

- Only a home has lifecycle rules. If it lost a change of them, it drops those that it has, since they were replaced.
- A deleted bucket opens again if the rebuild brought back objects of it, which nobody could otherwise read or delete.
- For ranges that went back unmarked, a setting that is sent again is installed again, and a gateway whose change gets nowhere has the home adopt the newest copy.

**What failed.** At first every rebuilt range read all of the tenant's ranges. An existing test, whose other range stayed dead, showed that one lost range would then stop the rest.

**Weighed.** A refusal in the state machine would also have refused the acknowledged end of the survivor's log. Forbidding merges meanwhile would deadlock with a neighbour that is frozen for one.

**Cost.** Format 6. A marked tenant's writes to the rebuilt range wait for its homes, and if those were rebuilt, for all its ranges. So `a_survivor_that_missed_a_split_is_rebuilt_without_the_childs_half` now keeps the child alive, and checks that a restart keeps the mark.

**Tests.** `sim/tests/scenarios/rebuilds.rs`.
