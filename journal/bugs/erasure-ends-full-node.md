# Erasing a replica on a full disk ended its node

Suspected in a reading of the catalog, then shown in a test. It has no script.

**How it showed.** A range with long names moved away from a nearly full node, which then failed for lack of space.

**Cause.** Each erased row is first written as a delete, and nothing asked whether those fit.

**Fix.** Each batch of deletes waits until it fits beside the rows in memory, and leaves a 16th of the headroom.

**Cost.** If the deletes so far let no purge free anything, the rest of the rows stay until the disk has more room.

**Test.** `a_replica_whose_deletes_do_not_fit_is_erased_once_they_do` fails without the fix and passes with it.
