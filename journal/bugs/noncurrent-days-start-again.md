# Noncurrent days start again

**This is open.** A model-run test of S3 found it, with `repro/open/s3-old_version_never_expires_beside_shorter_rule`.

**How it shows.** A version's noncurrent days start again whenever the version after it is removed. Beside a shorter rule it may never expire.

**The cause, by reading.** A version does not keep the time at which it became noncurrent, so the nearest newer one that is left counts.

**A proposed fix.** Store that time in the replaced version. Nothing was tried yet.

**The test.** `test_a_version_expires_though_its_successors_keep_expiring` is expected to fail.
