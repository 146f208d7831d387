# The audit and certificates since the last backup are lost with every key node

**How it shows.** A job ends after the last backup, and control is restored from that backup. The audit then lacks the job's entries, and `certificate show` does not give its certificate.

**Cause.** Only key nodes and backups hold the audit and the certificates.

**Test.** `test_evidence_since_the_last_backup_outlasts_every_key_node` is expected to fail.
