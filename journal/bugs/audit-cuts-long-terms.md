# Audit cuts long terms

A model-run test of large and odd input found it, with `repro/open/stress-audit_cuts_access_keys_terms`.

**How it showed.** An audit entry is cut at 4,096 bytes, with no mark. That of an access key with many long scopes loses the last scopes and the rights.

**The cause.** `file_action` cuts each detail at `MAX_TEXT_BYTES`, and a key's terms can take twice that.

**The fix.** The limit is 56 KiB, which holds the longest terms even if every byte is escaped. A longer text ends with the number of bytes that were cut. A page of a listing ends after 4 MiB of details, so that it still fits a message.

**The test.** `test_the_audit_has_all_the_scopes_of_an_access_key` and `a_long_detail_is_whole_or_says_that_it_was_cut`.
