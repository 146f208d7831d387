# A restore before format 4 revives access keys

Open. What [the fix for restores](restore-forgets-orders.md) left; found by reading it.

**How it shows.** A cluster of format 3 runs this release, with one node not yet upgraded. An access key is revoked after the backup. After `backup restore --control` it lists the bucket again.

**Cause.** Storage nodes store their view only from format 4, so the restored control has only its backup's credentials and groups.
By the code, objects in [groups that were made or moved since](restore-takes-old-nodes-and-groups.md) cannot be read either. That has no test yet.

**Test.** `test_a_restore_before_format_4_revives_no_access_key`, seen to fail.
