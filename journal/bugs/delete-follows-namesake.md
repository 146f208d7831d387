# `tenant delete` followed a namesake

A model-run test of the key commands found it. Its script is `repro/open/keys-tenant_delete_says_nothing_was_deleted`.

**How it showed.** If the name was used again between two polls, the command said "Nothing was deleted" of a deleted tenant.

**The cause.** It followed the tenant by name.

**The fix.** From format 6, a tenant answers to `NAME (deleted ID)` even before its name has passed on. The deletion's answer has that as `lasting_name`, and the command follows it. [`reprotect`](reprotect-follows-namesake.md) was mended later.

**The cost.** None.

**The test.** `test_a_deletion_is_reported_though_the_name_is_used_again`.
