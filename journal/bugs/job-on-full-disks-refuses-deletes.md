# A job on full disks refused deletes

External script: `store-job_on_full_disks_refuses_deletes`. Found by a model-run test of the store.

**How it showed.** While the job ran, nearly every DELETE got "The storage is full. Delete objects".

**Cause.** A sweep's outputs took up to three quarters of the headroom, and the catalog refuses delete markers once under half is free.

**Fix.** Rewrites [take turns in the headroom](interrupted-sweep-on-full-disk.md), and size their parts so that over half of it stays free. Leaving their outputs out of the catalog's sum would have promised it space that is not there.

**Test.** `jobs_on_a_full_disk_leave_the_half_of_the_headroom_that_deletes_need`. The script holds.
The test failed with the fix switched off, and passes with it.
