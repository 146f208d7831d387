# A failed append to the audit and a crash hold up certificates

**Found by** a model-run test of the core.

**How it showed.** The voters' thin pools were exhausted for seconds, and the voters were killed before they took the append back. ext4 then failed each read of that tail. `audit verify` said DAMAGED, and a job gave no certificate, until the volumes were mounted anew.

**Cause.** `ChainCopy::load` cuts off a tail that is short or has a hole, but fails for good on one that cannot be read.

**Proposed fix.** Take an unreadable tail for a torn one, and fetch what the other voters have beyond it.

**Test.** `test_the_audit_is_intact_after_a_failed_append_and_a_crash` is expected to fail.
