# An import dropped two settings without a line

Found by a model-run test of the promises.

**How it showed.** A public access block and ownership controls read as 404 after exit code 0.

**Cause.** The import had not learned of them when Keyfall began to keep them.

**Fix.** Both are carried before the first version. Later runs only compare them, since Keyfall does not remember a client's removal of one.

**Cost.** Four requests for each bucket.

**Test.** `test_every_setting_arrives_but_in_an_open_bucket_only_with_undelete`.
