# `custodian_unwraps_total` stopped counting reads under a revoked key

Found by a model that compared the reference pages with 8b37ca8. One read counted 1 there, and 0 once reads took shares.

**Cause.** No single voter releases such a key. Each counted only its share, in a new metric.

**Fix.** The custodian marks the first voter that it asks, and that one counts the key. If every voter counted, sums would triple. A voter chosen by the read's id might be down, or not be asked.

**Test.** `the_voters_together_count_each_read_under_a_revoked_key_once` failed before the fix.

## A silent first voter

With one voter taking no calls, only 39 of 60 reads were counted.

**Fix.** From format 6 no voter is marked. The custodian adds up the keys that it has combined, and every 250 ms tells one voter that has answered. The call is not repeated, since it might count twice.

**Left.** A custodian that lies, or crashes within that time, leaves reads uncounted. `key_shares_total` and the audit do not depend on it.

**Test.** `test_a_read_is_counted_though_its_first_voter_is_silent`.
