# What a lifecycle rule removed was in no file of the evidence

Script: `repro/open/user-expired_objects_leave_no_evidence`.

**Found by** a model-run test of users' tasks.

**How it showed.** Objects that a rule removed between the leak and the revocation were not in the list, the audit or the access log, and no caveat said so.

**Cause.** `Expirer::expire` only counted a metric. Gateways alone made records.

**Fix.** The range's leader gives each expiry a record in its own node's stream, under the names that S3's logs use. The record is made even if the write's outcome is unknown or the node stops meanwhile, and a crash leaves the usual gap. A clean stop first waits until running expiries have been dropped, or the stream would not end cleanly.

**Cost.** One record for each expiry, as for a client's delete.

**Test.** `test_the_evidence_names_an_object_that_expired_after_the_leak`, which no longer accepts a caveat in place of the name.
