# Audit cuts long terms

**This is open.** A model-run test of large and odd input found it, with `repro/open/stress-audit_cuts_access_keys_terms`.

**How it shows.** An audit entry is cut at 4,096 bytes, with no mark. That of an access key with many long scopes loses the last scopes and the rights.

**The cause, by reading.** `file_action` cuts each detail at `MAX_TEXT_BYTES`, and a key's terms can take twice that.

**A proposed fix.** Let the limit hold the longest terms, and mark any cut. Nothing was tried yet.

**The test.** `test_the_audit_has_all_the_scopes_of_an_access_key` is expected to fail.
