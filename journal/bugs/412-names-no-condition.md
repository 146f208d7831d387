# s3fs could not tell that a file exists

Found by a model-run test of the S3 clients. Script: `t5clients-s3fs_create_gets_no_file_exists.py`.

**How it showed.** A create-only write of a key that exists raised `EINVAL`, not `FileExistsError`.

**Cause.** s3fs looks for a `Condition` element in the 412.

**Fix.** The answer has one if the request has just one condition. With several, the refusal does not say which failed, so none is named.

**What failed on the way.** Any header with `-if-` in its name counted as a condition, so metadata such as `x-amz-meta-what-if-run` took the element away. The test has that case too, and it failed before the change.

**Cost.** One pass over a request's header names.

**Test.** `test_a_412_names_the_one_condition_of_its_request`. It was seen to fail without the fix and to pass with it, and the script holds.
