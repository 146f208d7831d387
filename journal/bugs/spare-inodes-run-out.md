# Revocations stop once the spare inodes are used up

**Found by** a model's reading of the journal.

**How it showed.** With no free inode on the voters' volumes, the 33rd revocation fails.

**Cause.** Each new key keeps an inode, and [the reserve](no-inodes-stop-revocation.md) has a fixed number.

**Fix.** From format 8, a key node's reserve has one more for each tenant. It takes those only while 4,096 stay free. Earlier releases would list the further files, so they wait for the format.

**Cost.** One empty file for each tenant, on each of a key node's volumes.

**Test.** `test_many_keys_are_revoked_on_volumes_without_inodes` was the expected failure. It failed 2 runs of the first 8, in which the inodes were used up within half a second of the tenants' creation. So it now gives the reserve time to grow.
