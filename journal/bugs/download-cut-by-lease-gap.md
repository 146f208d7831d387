# A short outage of control cut running downloads

Found by a model-run test of the S3 clients.

**Cause.** The check before each chunk waited only three seconds for a lease.

**Fix.** It waits for a minute, and sends nothing meanwhile.

**Cost.** A client of a node that stays cut off learns that later.

**Test.** `test_a_download_waits_out_a_gap_in_the_lease`. Seen to fail before the fix and to pass with it.
