# A plus in a copy's source named another key

Found by a model-run test of the S3 clients.

**How it showed.** s5cmd writes a space there as `+`. A move of `a b` got `NoSuchKey`, or took the bytes of `a+b` and deleted `a b`.

**Cause.** s3s decodes only percent signs in that header.

**Fix.** The gateway turns each plus into `%20` once the signature holds.

**Cost.** A client that leaves a real plus unescaped there must now write `%2B`.

**Test.** `test_a_plus_in_a_copys_source_is_a_space`. It fails without the fix and passes with it.
