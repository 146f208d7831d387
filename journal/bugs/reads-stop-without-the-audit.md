# Reads under a revoked key stopped without the audit

**Found by** the design's own list of limits, and then a test.

**How it showed.** While most voters could not sync their audit, a read under a revoked key got 503. The brief says that such reads are never refused.

**Cause.** Each such read is audited before its key is released, and the chains were the only place for that.

**Fix.** If a voter's own appends fail, and so do enough others' that no majority is left, it has control commit that reads under that version go unlisted. It may then give shares for five minutes. Control keeps the stretches with the version and in the view, so they outlast a restore. It queues one `unlisted-reads` entry, which reaches the chains before the certificate is issued, and the certificate names each stretch. If control cannot commit either, no node has a lease. Sweeps and repairs still wait.

| Option | Fault |
|---|---|
| Fall back after the audit's timeout of 3 s | The caller has given up by then |
| Fall back whenever the voter's own disk fails | One bad disk would put a stretch in every certificate, though the others list each read |
| One stretch for all tenants | It would name tenants that nobody read |
| A commit for each read | Control's log would take the audit's load |

**Cost.** A stretch is named as up to six minutes long, however short the fault. Each tenant that is read costs up to a commit for each voter, and one change of the view, every five minutes. In format 7 such reads still stop.

**Tests.** `test_reads_under_a_revoked_key_go_on_while_the_audit_cannot_be_written`, `every_leave_lies_in_one_of_a_few_stretches` and `the_audit_and_the_certificate_name_a_stretch_even_after_a_restore`.
