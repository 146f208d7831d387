# Version 2 request lacks access key

**This is open.** A model-run test of keys and evidence found it, with `repro/open/keys-access_log_misses_key_of_default_presigned_url`.

**How it shows.** A refused request with Signature Version 2 is logged with no access key. boto3 presigns so by default. Only `access-log --strangers` lists it.

**The cause, by reading.** `claimed_key` knows only the credentials of Version 4.

**A proposed fix.** Read `AWSAccessKeyId` and `Authorization: AWS` too. Nothing was tried yet.

**The test.** `test_a_refused_url_of_version_2_is_in_its_tenants_log` is expected to fail.
