# Reads under a revoked key stop without the audit

**Open.** It was a stated limit before a test showed it.

**How it shows.** While no voter can sync its audit, a read under a revoked key gets 503.

**Cause.** Each such read is audited before its key is released, and that rule wins over the promise that reads go on.

**Test.** `test_reads_under_a_revoked_key_go_on_while_the_audit_cannot_be_written` is expected to fail.
