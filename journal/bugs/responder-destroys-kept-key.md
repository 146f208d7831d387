# A responder destroyed a key that an admin had kept

External script: `repro/open/keys-responder_destroys_key_that_admin_kept`. Found by a model-run test of the keys.

**How it showed.** An admin cancelled the destruction of version 1. A responder's `reprotect --again` then destroyed it.

**Cause.** A reprotection ordered the destruction of every revoked version that had no order, and control never looked at the caller's role.

**Fix.** An order already carried its token's entry, with the role and the tenant's id, so control now reads that. A responder's order destroys only versions that a responder revoked, and about which no admin has decided since. After a restore that is unknown, so the version stays.

To mark cancellations instead would have missed those from before the upgrade, and a version that an admin only revoked.

**Cost.** A flag for each version, in format 6. The old rule holds until the format has risen. A version that a responder revoked before that now waits for an admin.

**Test.** `a_responder_destroys_no_version_that_an_admin_may_have_kept`.
