# A write whose access key was revoked got 503

**Found by** a model-run test of the promises.

**How it showed.** A write that was on its way as its key was revoked was told that the catalog did not answer, and to try again. So were the remaining keys of a `DeleteObjects`.

**Cause.** The catalog's client tells such a refusal only [if the write cannot have applied](applied-write-said-to-have-lost-its-right.md). The gateway took it for any other failure.

**Fix.** The gateway gets a view that shows the key's end, and answers `InvalidAccessKeyId`, or `AccessDenied` for a suspended tenant. A write that may have applied still gets 503.

**Test.** `a_write_that_its_range_refuses_for_a_revoked_key_is_told_so`.
