# An empty `lost+found` stopped every job

Script: `t8ops-lost_found_stops_every_job.py`. Found by a model-run test of the operator's tools.

**How it showed.** With `segments/` on an ext4 volume of its own and the node running as `keyfall`, no job ended. One such node of four was evicted as sick. No fault was needed.

**Cause.** The proof walks every subfolder, and may not open the one that `mkfs` leaves to root. All tests ran as root.

**Fix.** At its start a node removes such a folder and makes its own. It may, since it owns the parent, and the removal succeeds only if the folder is empty.

**Not taken.** Skipping the folder: `fsck` puts lost segments there, and the proof would be false. One with files still holds a job up, by name.

**Cost.** One listing at each start.

**Test.** `test_an_empty_lost_and_found_stops_no_job` failed without the fix and passes with it. `test_a_file_in_lost_and_found_is_kept_and_holds_the_job_up` guards the proof. The script holds in its forms `real` and `one`.
