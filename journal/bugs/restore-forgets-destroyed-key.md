# A restore forgot a destroyed key

A model-run test of recent changes found it, with `repro/open/review-restore_forgets_destroyed_key`.

**How it showed.** `key list` and `key find` lacked a version that was made and destroyed since the backup.

**Cause.** The view had fingerprints only of live keys, so `recall_tenant` made no record of the others.

**Fix.** From format 6 the view's history has the fingerprint and the time of each destroyed version, and a restore makes a record from that.

**Cost.** About 25 bytes in the view for each destroyed version in a tenant's history.

**Its reach.** The history has a tenant's latest 16 versions and those of its last job, since every node stores the view. It also keeps up to 256 destroyed versions that were made after the newest backup, which costs nothing while backups are current.
A restore from an older backup than the newest, or after more jobs than that, can still forget one, and so can any if control was lost before format 6: no disk then has its fingerprint. `key find` says that a restore may be the reason.

**Tests.** `test_a_version_that_was_destroyed_since_the_backup_stays_listed` and `a_version_that_was_made_and_destroyed_since_the_backup_keeps_its_fingerprint_and_dates`.

`test_a_restore_lists_each_of_twenty_versions_that_were_destroyed_since` covers the versions beyond the latest 16.

**The second fix.** From format 8 the history keeps the versions that any backup lacks, and not only the newest. `test_a_restore_from_an_older_backup_lists_each_destroyed_version` shows it. A backup that is never updated costs up to 256 entries a tenant.

**The third fix.** Once a tenant has 256 such versions in the view, each storage node also keeps them in a file with no cap, until the backups have caught up. A restore takes them from all disks, since any one may have missed some views. The file is rewritten at each destruction beyond the cap, and grows by about 100 bytes.

`a_restore_lists_each_of_three_hundred_versions_that_were_destroyed_since` and `test_a_restore_lists_more_destroyed_versions_than_the_view_keeps` show it.
