# Repair spread a forged copy that claimed the right digest

A model found it by reading the code, and it was a stated limit before a test showed it.

**How it showed.** In the simulation, one member has a record with the true header and other ciphertext. A member that lacks the chunk, and is cut off from the third, took it. A move could then drop the good copy.

**Cause.** A fetched record was opened only if its key was revoked, since that costs [an unwrap for each copy](../suspicions-repair.md).

**Fix.** The source opens every copy and checks its digest before it sends it. That is better than a check by the taker: the source marks its own copy as damaged, so it gets a good one, and no longer lists the forgery to a node that is leaving.
A source that is denied keys cannot do that, so its taker does.

**What passes unopened.** A copy whose key no key node has, or whose key a restored control may have wrong. Nobody can open it for now, and the chunk must keep its three copies until a backup brings the key. A source on an earlier release does not open its copies either.

**Cost.** One key call for each fetch, and one decryption and digest for each copy that is moved. A fetch fails while no key node answers. It was not timed.

**Left.** A forgery with another digest that names an open write still holds up its group's moves until that write's node restarts. The range cannot tell it from a chunk that is about to be committed, and to drop either copy on a guess could lose the true one.

**Tests.** `repair_does_not_spread_a_forged_copy_that_claims_the_right_digest` and `a_forged_copy_with_the_right_digest_is_neither_given_nor_taken`.
