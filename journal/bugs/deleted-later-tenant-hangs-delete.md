# A tenant that was made and deleted after the backup was never done

Found by a model-run test of the operator's tools. Script: `t5ops-deleted_later_tenant_hangs_delete.py`.

**How it showed.** After the restore, `tenant delete` never ended, and `status` said that no key had been revoked.

**Cause.** The phase came from the tenant's last destruction, and control has no record of one.

**Fix.** Its phase is `done`. The command says that the tenant is deleted and its certificate gone, and exits 1 since it has none to print.

**Cost.** None.

**Test.** The end of `tenants_from_after_the_backup_stop_neither_backups_nor_a_repeated_deletion`. With the fixes off it fails at an earlier check, so this one was not seen to fail. The script showed the fault, and now holds.
