# A request with Signature Version 2 was logged with no access key

Script: `repro/open/keys-access_log_misses_key_of_default_presigned_url`.

**Found by** a model-run test of keys and evidence.

**How it showed.** A URL that boto3 had presigned with its defaults was refused, and only `access-log --strangers` listed it.

**Cause.** `claimed_key` knew only the credentials of Version 4.

**Fix.** It also reads `AWSAccessKeyId` and `Authorization: AWS`, and that version's parameters no longer hide the operation.

**Test.** `test_a_refused_url_of_version_2_is_in_its_tenants_log`.
