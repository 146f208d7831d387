# A stranger's harmless file stopped a job

External script: `operation-stray_file_stops_job`. Found by a model-run test of operation.

**How it showed.** With root's empty `.keep` among the segments, a job stood at "Permission denied", which named no file.

**Cause.** The walk opened each file for writing too, and passed errors on without a path.

**Fix.** It opens them only to read, and every error has the path. What the node may not read, such as root's `lost+found`, could hide old ciphertext, so that still holds the job up, by name.

**Test.** `a_strangers_file_stops_a_job_only_if_it_cannot_be_read_and_then_it_is_named` failed without the fix and passes with it. The script holds.
