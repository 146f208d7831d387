# A root key's volume that hung blocked revocations, unnoticed

Found by a model-run test of the operator's tools.

**How it showed.** With the volume hanging on two voters, an interrupted `root-key rotate` made every `key revoke` fail. `status` showed no problem.

**Cause.** The rotation held the lock on the root keys across the file's I/O, and new keys and erasures wait for that lock. Nothing timed the check of the file.

**Fix.** The lock is taken only to swap the keys, after the file is saved. The file has its own threads, and after 30 s without an answer the node reports the same trouble as for a lost file.

**Cost.** None that was seen.

**Test.** `root_key_volumes_that_hang_are_named_and_hold_up_no_new_key_or_erasure`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
