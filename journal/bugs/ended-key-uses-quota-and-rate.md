# A revoked or expired access key went on using its tenant's quota and rate

Scripts: `repro/open/s3-revoked_keys_upload_uses_up_quota`, `repro/open/s3-expired_key_uses_up_tenants_rate`. A model-run test of the S3 interface found them.

**Shown.** A revoked key's open upload kept being stored, and held the tenant at its quota. Retries with an expired key got the tenant's working key `SlowDown`.

**Cause.** An upload's key was checked only before and after its body. An expiry was first checked after the request had been charged.

**Fix.** A body checks its key whenever it is read, and four times a second while its client is silent (`gateway/front/key_watch.rs`). That covers parts and XML bodies too, and a copy checks at each chunk. The expiry is checked with the signature.
Cancelling the whole operation would have been simpler, but a commit could then take effect behind a 403.

**Cost.** A timer for each request with a body, and a lookup in the view for each piece of it.

**Tests.** `test_an_upload_leaves_the_quota_when_its_key_ends` and `test_an_expired_key_uses_none_of_its_tenants_rate` fail on b3f03b15.
