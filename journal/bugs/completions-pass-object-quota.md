# Completions passed a quota of objects

Found by a model-run test of the S3 clients. Script: `t5clients-completions_pass_object_quota.py`.

**How it showed.** Eighty open uploads were completed under a quota of ten objects.

**Cause.** Only requests with data looked at the quota, and an open upload is no object.

**Fix.** From format 4 the view says whether the quota of objects is reached, and a completion is then refused. At a quota of bytes it still passes, since it adds none.

**Cost.** A look at the view for each completion.

**Test.** `test_a_completion_is_refused_at_a_quota_of_objects_alone`. It was seen to fail without the fix and to pass with it, and the script holds.
