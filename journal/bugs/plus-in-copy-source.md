# A plus in a copy's source named another key

Found by a model-run test of the S3 clients.

**How it showed.** s5cmd writes a space there as `+`. A move of `a b` got `NoSuchKey`, or took the bytes of `a+b` and deleted `a b`.

**Cause.** s3s decodes only percent signs in that header.

**What failed.** Reading each plus as a space did the same harm to minio-js, which leaves a plus unescaped.

**Fix.** Both readings are looked up. The one that exists is copied, and if both do the copy is refused.

**Cost.** Two more reads for such a source. If the key that was meant is missing and the other exists, the other is copied.

**Test.** `test_a_plus_in_a_copys_source_names_the_key_that_exists`. Seen to fail before the fix and to pass with it.
