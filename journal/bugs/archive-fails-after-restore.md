# The audit could not be archived again after a restore

Found by a model-run test that recorded a load under faults.

**How it showed.** After a restore from before the last `audit archive`, that command failed on the same folder for good: "a head does not match its chain".

**Cause.** It ordered the folder's head of each chain. A chain that was open at the backup is longer there than on the restored voters, who refused the whole batch.

**Fix.** For such a chain it orders the voter's own head. The voters still check that the folder's copy has the same bytes up to there. The folder keeps the longer chain.

**Cost.** The command also reads the voter's chains once more.

**Left.** `audit verify --archive` names the entries that the restore has lost, since the cluster [cannot vouch for them](archive-takes-added-entries.md).

**Test.** `test_the_audit_is_archived_again_after_a_restore_from_before_the_archive`.
