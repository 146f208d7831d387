# An import kept a bucket's outdated settings without a word

External scripts: `repro/open/user-import_keeps_outdated_settings`. Found by a model-run test of the import.

**How it showed.** The source's rule went from 30 days to 3,650 between two runs. The last run exited 0, and Keyfall deleted after 30.

**Cause.** A run asked only whether Keyfall had a setting.

**Fix.** Every run compares versioning, Object Lock, tags, CORS and lifecycle rules, after taking out what stores only write differently. A difference, either way, is a problem that `--without` can accept.

**Not chosen.** Following the source. The import cannot tell its own earlier copy from a client's setting.

**Test.** `test_settings_that_have_changed_are_named`, and `test_null_versions_follow_the_source_but_replace_no_clients_write`, which used to demand silence on a suspended versioning.
