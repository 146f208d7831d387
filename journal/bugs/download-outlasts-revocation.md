# A download outlasted its access key

External script: `known-download_outlasts_revocation`. Found by a model-run test of the known issues.

**How it showed.** 96 MiB were read after `access-key revoke` had returned.

**Cause.** The key was checked only at the start.

**Fix.** The key and the lease are checked before each chunk. What is in the socket's buffers still arrives.

**Cost.** A look at the view for each chunk. A download breaks off on a node that has had no lease for a minute.

**Test.** `test_a_download_ends_with_its_access_key`. It fails without the fix and passes with it, and the script holds.
