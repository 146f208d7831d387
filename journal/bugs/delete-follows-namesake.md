# Delete follows namesake

**This is open.** A model-run test of keys and evidence found it, with `repro/open/keys-tenant_delete_says_nothing_was_deleted`.

**How it shows.** `tenant delete` can say "Nothing was deleted" of a tenant that it has deleted. It follows the tenant by name, so this happens if the name is used again before the command ends. Repeating the command would delete the new tenant.

**The cause, by reading.** The command polls by name. It takes the namesake's lack of a deletion for a deletion that was cancelled.

**A proposed fix.** Answer the order with the tenant's id, and follow that. Nothing was tried yet.

**The test.** `test_a_deletion_is_reported_though_the_name_is_used_again` is expected to fail.
