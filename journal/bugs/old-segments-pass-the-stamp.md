# A key was destroyed while a member had an old `segments/`

**Found by** a model-run test of the fixes to disks and recovery.

**How it showed.** After its clean report, a node started with the `segments/` of its former disk, or with a snapshot from under a minute before a crash.
It kept its incarnation, the key was destroyed, and the certificate said that no member had ciphertext under it.

**Cause.** Only the stamps' counts were compared, and each disk counts from zero. And nothing was stamped between a sweep and its report.

**Fix.** A stamp of another incarnation than the noted one is old. The sweep has the folders stamped between its walk and its report, and reports only if that succeeds.

**Not taken.** Stamping in the renewal that carries the report, where a slow disk would cost the lease.

**Cost.** Four small syncs for a report. Tenants that report together share them.

**Tests.** `the_segments_of_a_former_disk_that_ran_for_longer_make_a_new_incarnation` and `segments_from_just_before_a_disk_proof_make_a_new_incarnation`.
The second fails with its part of the fix switched off. The first then still passes, since counts [now begin above those of any earlier start](passing-error-makes-folder-look-old.md). It fails with both switched off.
