# Restore forgets former disks

**This is open.** A model-run test of restores found it, with `repro/open/restore-addendum_calls_unerased_volume_erased` and `repro/open/restore-certificate_omits_stand_in_disk`.

**How it shows.** A restore forgets the disks that nodes have left since the backup. Certificates omit them, and an addendum can call an unerased volume erased. Update the backup after each change of a disk.

**The cause, by reading.** `former_disks` and `disk_replaced` are not in the stored view, so a restore takes them back to the backup.

**A proposed fix.** Keep each node's former disks in the view. Nothing was tried yet.

**The test.** `test_a_restore_does_not_make_a_missing_volume_erased` and `test_a_stand_in_disk_stays_outstanding_after_a_restore` are expected to fail.
