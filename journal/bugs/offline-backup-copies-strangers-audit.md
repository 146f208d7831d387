# An offline backup copied another cluster's audit

Script: `backup_audit_update`.

**How it showed.** A stopped voter had another cluster's `audit/`. `backup create --offline` copied its chains, and the restored cluster listed their entries as its own.

**Cause.** The command locked the data directory, and read no superblock.

**Fix.** It checks the owner of each volume first, as a start does, and writes nothing.

**A namesake's whole data directory** from another cluster is refused because the node's root key opens none of its keys. With that cluster's root key too, nothing on the host differs but its identity.

**Test.** `an_offline_backup_refuses_a_strangers_volume`, which failed with the check switched off.

**Volumes with no superblock.** A data directory of format 4 has none, so its backup still took another cluster's chains, and `backup restore` wrote to such volumes. Both commands now judge them by the tenants that they name, as a start does.
The tests are `test_an_offline_backup_refuses_a_strangers_audit_with_no_superblock` and `test_a_restore_writes_to_no_volume_of_another_cluster_that_has_no_superblock`.

**The directory with its root key.** A voter now keeps a copy of its CAs in its data directory, and the command refuses one that shares none with the host's identity. `test_an_offline_backup_refuses_a_namesakes_directory_that_came_with_its_root_key` shows it.

The pinned host key would not do, since a disk is often moved to a new host in a disaster. Nor would a fingerprint in the superblock: after a replacement of the CA it could refuse the one backup that a disaster needs. The copy is a plain file that follows each reload, and the refusal says when to delete it.
