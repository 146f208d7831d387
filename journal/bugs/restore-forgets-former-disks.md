# A restore forgot former disks

A model-run test of restores found it, with `repro/open/restore-addendum_calls_unerased_volume_erased` and `repro/open/restore-certificate_omits_stand_in_disk`.

**How it showed.** After the backup, a storage node ran on a stand-in disk, or a key learner started without its `keys/`. After a restore, certificates omitted the stand-in, and an addendum called the learner's volume erased while it still had the key.

**Cause.** `former_disks` and `disk_replaced` were not in the view. A restore noticed a change only by a new incarnation, which neither a returning disk nor a swapped volume has.

**Fix.** From format 6 a node's condition says when it last left a disk or a volume, and a restore takes that.
If control was lost before format 6, nothing can show it. Certificates for the keys of that time then say that such disks may be missing, and the backup's certificates get no "erased" addendum. The same holds after the upgrade of a cluster that an earlier release restored.

**Cost.** A condition in the view for each node with a former disk. A disk that only the view tells of stays listed even if it comes back after the restore.

**Tests.** `test_a_restore_does_not_make_a_missing_volume_erased`, `test_a_stand_in_disk_stays_outstanding_after_a_restore`, and in control `a_stand_in_since_the_backup_is_listed_or_the_certificate_says_that_it_may_be_missing`, `only_a_volume_that_is_known_to_be_the_same_is_called_erased_after_a_restore` and `former_disks_stay_in_doubt_only_if_control_was_lost_before_format_6`.
