# An access key can lock junk until 9999

**Found by** a model's reading of the journal.

**How it showed.** A new tenant's key stores an object under `COMPLIANCE` until the year 9999, and nobody can delete it.

**Cause.** A tenant has no cap on retention until `tenant max-retention` sets one.

**Proposed fix.** Give new tenants a cap. That was put off, since it would refuse retentions that S3 takes.

**Test.** `test_a_new_tenants_key_locks_nothing_for_millennia` is expected to fail.
