# Three ways in which the access log hid what it had

**Found by** a model-run reading of the code.

**How it showed.** The gap from 1970 was seen on a cluster. The others were only read.

**Cause.** A holder that could not list or read its files at its start never tried again. Those files were not listed, expired or purged, and deleted tenants were noted as purged all the same.
After a restore, a node that stayed down was read only up to the start that the backup knew, and if that one had stopped cleanly there was no gap. A node that had joined since the backup had a gap from 1970.

**Fix.** A holder's upkeep loads again until it succeeds, and only then notes a purge. A node that has not started since a restore is read through all of its starts. One that the backup lacks is taken to have joined after the first that it has.

**What failed.** Taking the latest time of joining picked that of the restored voters, which are new. The test on a real cluster showed that.

**Left as it is.** A restore leaves a gap even for a node that had stopped cleanly, since nothing shows that it had no later start.

**Test.** `test_a_node_that_joined_after_the_backup_has_no_gap_before_that`, `a_file_that_a_start_could_not_read_is_later_listed_and_purged` and `a_node_that_stays_down_after_a_restore_may_have_served_in_later_starts`.
