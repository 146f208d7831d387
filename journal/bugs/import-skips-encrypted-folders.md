# An import never copied an encrypted folder of MinIO

**Found by** a model-run test of clients. No release had it.

**How it showed.** Every run said of a key that ends in `/`, in a versioned bucket, that the source had overwritten it.

**Cause.** The null version's ETag is taken from a HEAD. For an encrypted folder, MinIO's HEAD gives the sealed ETag of 96 digits, while its listings and its GET give the usual one.

**Fix.** A HEAD with such an ETag is repeated as a GET, which is all that it costs.

**Test.** `test_an_encrypted_folder_arrives_from_a_versioned_bucket`.
