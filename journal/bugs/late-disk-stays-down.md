# A disk that was mounted late stayed down

**Found by** a model's reading of the code, and then a run.

**How it showed.** The unit's `ReadWritePaths` named a folder inside a disk's mount, and the node started before that was mounted. Once it was, the node said that the folder "is no longer a mount", until its restart.

**Cause.** systemd binds the bare folder onto itself, which `check_folder` took for a disk. The real disk then hid that mount.

**Fix.** A folder that is bound onto itself counts as no mount, as in the other checks. That costs nothing.

**Test.** `test_a_disk_that_is_mounted_late_starts_under_the_unit`.
