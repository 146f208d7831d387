# An import never copied some of SeaweedFS's objects from before versioning

Found by a model-run test of the promises.

**How it showed.** Each run said that the source had overwritten an empty object, and one of 9 MiB.

**Cause.** SeaweedFS lists a null version with an ETag that it works out from its chunks.

**Fix.** A null version gets the ETag of its HEAD, if the date and length fit the listing.

**Cost.** One HEAD for each null version in a versioned bucket.

**Test.** `test_both_stores_read_the_same`.
