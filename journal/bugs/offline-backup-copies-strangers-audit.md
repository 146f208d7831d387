# An offline backup copied another cluster's audit

Script: `backup_audit_update`.

**How it showed.** A stopped voter had another cluster's `audit/`. `backup create --offline` copied its chains, and the restored cluster listed their entries as its own.

**Cause.** The command locked the data directory, and read no superblock.

**Fix.** It checks the owner of each volume first, as a start does, and writes nothing.

**A namesake's whole data directory** from another cluster is refused because the node's root key opens none of its keys. With that cluster's root key too, nothing on the host differs but its identity, and the result is a true backup of that cluster, which a restore refuses beside this one's disks.

**Test.** `an_offline_backup_refuses_a_strangers_volume`, which failed with the check switched off.

**Volumes with no superblock.** A data directory of format 4 has none, so its backup still took another cluster's chains, and `backup restore` wrote to such volumes. Both commands now judge them by the tenants that they name, as a start does.
The tests are `test_an_offline_backup_refuses_a_strangers_audit_with_no_superblock` and `test_a_restore_writes_to_no_volume_of_another_cluster_that_has_no_superblock`.

**Expected failure.** `test_an_offline_backup_refuses_a_namesakes_directory_that_came_with_its_root_key` shows the namesake's directory with its root key.

**Two fixes that were weighed, and not built.** The salvaged state pins the node's host key, but a disk that is moved to a new host in a disaster fails that check too. The CA's fingerprint in the superblock must follow each replacement of the CA, or it refuses the one backup that a disaster needs.
