# No inodes stopped revocation

A model-run test of the core found it, with `core-no_inodes_stop_revocation_and_job`.

**How it showed.** No key could be revoked while most key voters' volumes had no free inode. `status` gave no warning. A storage node with no free inode held up jobs.

**Cause.** A revocation makes a key file, and a sweep a segment, but the reserve held no inodes. Key nodes never counted them.

**Fix.** [The ballast holds some](no-inodes-stop-ranges.md). A key node with under 32 free inodes reports no free bytes, so `status` shows `disk-filling`, which now names inodes. A catalog's own volume reports them too.

**Limit.** Each new key keeps an inode, so the reserve lasted for about 30 of them, until it [grew with the tenants](spare-inodes-run-out.md).

**Tests.** `test_a_key_is_revoked_on_volumes_without_inodes` was an expected failure, and now also demands the warning. `test_a_job_ends_on_volumes_without_inodes` covers the storage nodes.

**A second fix.** The reserve's files had no name, so they went when the process ended. A model-run test with a program that took inodes all the time stopped revocations again by restarting two voters.
They now have names, and a start finds them. The fear had been that every listing, backup and erasure would have to know them. But those all list a folder through one function, which leaves them out.

**Cost.** A stopped node's spare inodes no longer come free for an offline command on the same volume. Deleting the files frees them.

**Tests.** `test_a_key_is_revoked_on_volumes_whose_inodes_were_taken_during_a_restart` was the expected failure, and passes unchanged. `test_a_job_ends_on_volumes_whose_inodes_were_taken_during_a_restart` covers the storage nodes.
