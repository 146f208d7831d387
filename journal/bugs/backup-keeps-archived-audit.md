# Backup keeps archived audit

**This is open.** A model-run test of restores found it, with `repro/open/restore-archived_audit_blocks_restore`.

**How it shows.** A backup keeps archived audit for good, and its restore fails once that outgrows the voter's volume. Back up into a new folder after `audit archive`.

**The cause, by reading.** `Folder::update` never removes an archived chain, and a restore copies every chain.

**A proposed fix.** Leave the archived chains out of both. Nothing was tried yet.

**The test.** `test_a_restore_leaves_archived_audit_out` is expected to fail.
