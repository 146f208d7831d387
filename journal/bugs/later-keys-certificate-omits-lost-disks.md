# The certificate of a key from after the backup left out the voters' lost disks

Found by a model-run test of the operator's tools. Script: `t5ops-certificate_of_later_key_omits_lost_voters_disks.py`.

**How it showed.** The destroyed key still opened from the three disks that the restore had replaced, and the certificate named none.

**Cause.** A recalled version counted as made when it was recalled, which is after those disks had left.

**Fix.** Its record also has the backup's revision, and disks and backups are judged by that.

**Cost.** One field in format 4. A disk that left between the backup and the key's making is listed too.

**Test.** `the_certificate_of_a_key_from_after_the_backup_names_the_voters_lost_disks`. It was seen to fail without the fix and to pass with it, and the script holds.
