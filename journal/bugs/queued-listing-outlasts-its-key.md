# A listing that waited was answered after its access key's revocation

**Found by** a model-run test of the gateway's queues. No release has it.

**How it showed.** With hundreds of listings queued beside another tenant, 4 to 52 a run were answered after `access-key revoke` had returned, and named an object written since. The last came 11 s late. Before [buffers could be awaited for 16 s](small-requests-wait-behind-turns.md), it was 2 s.

**Cause.** A listing's key was checked before it waited for buffers and its turn. Downloads check before each chunk, and a range checks each write.

**Fix.** The gateway checks the key after each wait for buffers, and after a page of objects has been read.

**Test.** `test_a_listing_that_waits_for_memory_ends_with_its_access_key`, which failed before. The wait for a turn has no test of its own.
