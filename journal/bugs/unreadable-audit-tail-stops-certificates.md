# A failed append to the audit and a crash hold up certificates

**Found by** a model-run test of the core.

**How it showed.** The voters' thin pools were exhausted for seconds, and the voters were killed before they took the append back. ext4 then failed each read of that tail. `audit verify` said DAMAGED, and a job gave no certificate, until the volumes were mounted anew.

**Cause.** `ChainCopy::load` cuts off a tail that is short or has a hole, but fails for good on one that cannot be read.

**Fix.** The restart proof says how many entries the voter has acknowledged. If those all read, and the rest is no longer than one append, the rest is cut off as a torn write.

**Not chosen.** Cutting any tail that does not read. A passing error would then erase acknowledged entries, perhaps on every voter. Without an exact proof the copy still waits, but that takes a reboot, which mounts the volume anew.

**Test.** `test_the_audit_is_intact_after_a_failed_append_and_a_crash`.
