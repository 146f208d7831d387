# Repair spreads a forged copy that claims the right digest

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** In the simulation, one member has a record with the true header and other ciphertext. A member that lacks the chunk, and is cut off from the third, takes it.

**Cause.** A fetched record is not opened, since that would cost [an unwrap for each copy](../suspicions-repair.md).

**Test.** `repair_does_not_spread_a_forged_copy_that_claims_the_right_digest` is expected to fail.
