# `backup restore` and `backup create` wrote beneath a missed mount

Found by a model-run test of operators' tools: `t8ops-keys_left_beneath_mount.py` and `t8ops-backup_beneath_missed_mount.py`.

**How it showed.** A restore of keys ran while the voter's `keys/`, or its whole data directory, was not mounted. The keys stayed beneath the mount, and later certificates said that the node had erased them.
`backup create` began a second backup beneath a missed mount. The real one was then listed as current, though it held a destroyed key and lacked the live one.

**Cause.** The restore made none of the checks that a start makes. `backup create` did not compare the folder with control's list.

**Fix.** The restore claims the directory as a start does, and without `--control` refuses one in which no node has run. `backup create` refuses a folder with no `keys/` at a place where control knows a finished backup.

**Cost.** A folder that was deleted on purpose needs `backup forget` first. Two disks that take turns at one path still count as one backup.

**Tests.** `a_restore_puts_no_key_beneath_a_volume_that_is_not_mounted` and `a_backup_that_is_not_mounted_is_not_called_current` fail without the fix and pass with it.
