# A rule's record in the access log named the hash of an imported id

Script: `import-access_log_names_another_version_id.py`.

**Cause.** The record took the shown id from the reply, which is about the marker if the rule added one, and is missing if the expiry failed.

**Fix.** The search gives each version's shown id with its expiry.

**Test.** `test_the_record_of_a_rules_marker_has_the_imported_id`.
