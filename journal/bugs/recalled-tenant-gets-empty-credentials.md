# `tenant create` gives no credentials for a recalled tenant

Found by a model-run test on real processes, with no script.

**How it shows.** The command exited 0, with null for both keys in its JSON. Its standard error does advise `access-key add`.

**Cause.** A recalled tenant has no access key, and the command shows an existing tenant's oldest one.

**Fix.** The command exits 1 if a tenant has no access key to show. Making one would let a script that repeats the command undo a revocation of them all.

**Test.** The end of `a_backup_from_before_the_first_tenant_is_said_to_lack_the_key_that_seals_the_disks`. With the fix switched off it fails on exit 0, and it passes with it.
