# `key destroy --wait` was audited as scheduled for 1970

**Cause.** The command orders a destruction at time zero, and the audit printed that time.

**Fix.** From format 7 the entry says `destroy on proof`, as that of `reprotect` does. `key list` and certificates already gave the time of the order.

**Test.** `an_order_that_only_waits_for_the_proof_is_audited_with_no_date`.
