# Restored voters could not start again

**Found by** a model-run test of the fixes to restores, before their release.

**How it showed.** All voters were restored, and one dead disk was given up. `status` then said that each voter waited for an operator. Once they restarted, none could register, so no order could resume them.

**Cause.** Control marks the key nodes that have not started since the restore. It compared their starts with the era, which jumps past every start when the disks have been heard.

**Fix.** It compares them with the era in which the restore began.

**Test.** `test_a_voter_waits_for_an_operator_if_a_given_up_disk_may_know_of_its_eviction` counts the marked voters, and restarts the restored ones.
