# Revocations stop once the spare inodes are used up

**Found by** a model's reading of the journal.

**How it showed.** With no free inode on the voters' volumes, the 33rd revocation fails.

**Cause.** Each new key keeps an inode, and [the reserve](no-inodes-stop-revocation.md) has a fixed number.

**Proposed fix.** Keep as many spare inodes as there are tenants.

**Test.** `test_many_keys_are_revoked_on_volumes_without_inodes` is expected to fail.
