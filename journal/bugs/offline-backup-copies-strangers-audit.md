# An offline backup copied another cluster's audit

Script: `backup_audit_update`.

**How it showed.** A stopped voter had another cluster's `audit/`. `backup create --offline` copied its chains, and the restored cluster listed their entries as its own.

**Cause.** The command locked the data directory, and read no superblock.

**Fix.** It checks the owner of each volume first, as a start does, and writes nothing.

**Left.** It asks no voter, so a whole data directory of a namesake in another cluster is told only by an earlier backup in the same folder.

**Test.** `an_offline_backup_refuses_a_strangers_volume`, which failed with the check switched off.

**Expected failure.** `test_an_offline_backup_refuses_a_strangers_audit_with_no_superblock` shows what is left. A data directory of format 4 has no superblocks, so its backup takes another cluster's chains. In a directory of format 6 the same volume was refused.
