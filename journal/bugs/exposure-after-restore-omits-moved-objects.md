# After a restore, exposure left out objects that an earlier job had moved

Found by a model-run test of the operator's tools. Script: `t5ops-exposure_omits_objects_after_restore.py`.

**How it showed.** A job and a rotation followed the backup. After the restore, a revocation of the job's version listed 5 of its 15 objects, and so did the certificate.

**Cause.** The restored control took the recalled revocation for a new one, and noted that its copies had gone to the version that was active by then.

**Fix.** A recalled revocation's copies may be under any later version. The same holds for a version that was made and destroyed after the backup, which had been listed as certain.

**Cost.** After a restore, a revocation that spares some versions lists more objects as not certain.

**Test.** `exposure_lists_what_a_lost_controls_jobs_may_have_moved_to_the_leaked_version`. It was seen to fail without the fix and to pass with it, and the script holds.
