# `import --open --bucket B/K` overwrote the object K

**Cause.** The name went into the request's path unchecked, so the `CreateBucket` that opens a bucket became a `PutObject` with no body. The command exited 0.

**Fix.** `--bucket` refuses a name with a slash.

**Test.** `test_open_takes_no_objects_path_for_a_bucket`.
