# `status` did not name a lost key of the cluster's own

Found by a model that read the code, and shown on real processes. It has no script.

**How it showed.** Control was restored from a backup that was older than the first tenant. No storage node started, and only their logs said that they waited for the key that seals their disks.

**Cause.** `status` looked for lost keys only among the tenants'.

**Fix.** It names the cluster's own too, with the same way back.

**Test.** `a_backup_from_before_the_first_tenant_is_said_to_lack_the_key_that_seals_the_disks`. It failed with the fix switched off, and passes with it.
