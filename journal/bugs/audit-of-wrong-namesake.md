# `audit list T` showed an earlier customer's entries

External script: `keys-audit_of_wrong_namesake`. Found by a model-run test of keys and evidence.

**How it showed.** After a name was reused, an archive gave either tenant's entries by chance. So did the cluster, once both were deleted.

**Cause.** Both tenants had the bare name in the view and in `names.json`, and the lower id won.

**Fix.** The name belongs to the tenant that is not deleted, or else to the one with the latest job. The others are `T (deleted ID)`, also for `exposure` and `key find`. The view already has both facts, so no format changes.
An older archive in which several have one name refuses it, and says what to give.

**Test.** `a_reused_name_lists_the_entries_of_its_last_holder` failed before the fix and passes with it. The script holds.
