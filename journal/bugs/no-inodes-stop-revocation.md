# No inodes stop revocation

**This is open.** A model-run test of the core found it, with `core-no_inodes_stop_revocation_and_job`.

**How it shows.** No key can be revoked while most key voters' volumes have no free inode. `status` gives no warning. A storage node with no free inode holds up jobs.

**The cause, by reading.** A revocation makes a key file, and a sweep a segment, but the reserve holds no inodes. Key nodes never count them.

**A proposed fix.** Keep spare files in the reserve, and warn of a lack. Nothing was tried yet.

**The test.** `test_a_key_is_revoked_on_volumes_without_inodes` is expected to fail.
