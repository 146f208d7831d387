# A refused copy's record lacked its source

Script: `repro/open/user-access_log_omits_refused_copys_source`.

**Found by** a model-run test of users' tasks.

**How it showed.** `access-log --prefix payroll/` missed the attempts to copy from there.

**Cause.** `Caller::source` noted the source only after the right, the lookup and the conditions had passed.

**Fix.** A record that has no source takes it from the request's header, with the parser that the operation uses. As with other names, that is done only if the tenant is known.

**The same elsewhere.** A bulk delete's record had 200 even for keys that were refused. From format 6 each key has its own status.

**Test.** `test_a_refused_copy_is_logged_with_its_source` and `test_a_bulk_deletes_record_has_each_keys_outcome`.
