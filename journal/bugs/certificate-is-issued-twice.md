# A certificate was issued twice

A model-run test of restores found it, with `repro/open/restore-certificate_is_issued_twice`.

**How it showed.** A backup from between a destruction and its certificate gave a second, different certificate under the same serial.

**Cause.** A restore raised only the last serial. Destructions that waited for their certificates kept theirs.

**Fix.** A control that recalls issues no certificate until it has read the storage nodes' views. It then gives each waiting destruction a new serial, and audits that as `renumber-certificate`. That also covers a control that has lost the end of its log.

**What was rejected.** Renumbering at the restore itself. Only the date is known by then, and it may be wrong.

**Cost.** Such a certificate waits for the storage nodes.

**Tests.** `test_a_restore_issues_no_second_certificate_under_one_serial` and `a_destruction_that_the_backup_has_uncertified_gets_a_new_serial_whatever_the_date`.
