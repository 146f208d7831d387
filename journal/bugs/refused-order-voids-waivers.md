# A refused `reprotect --all` voids waivers

**Open.** A model-run test found it.

**How it showed.** The repeat of `reprotect --all` exited 3 with "nothing was revoked", and the waived access keys were at risk again.

**Cause.** An order for all tenants notes a leak of the credential key and replaces it, whichever tenants it leaves out.

**Not chosen.** To note a leak only if some tenant's key is revoked. Control cannot tell a repeat from a second leak. An operator who answers `attach` while every tenant has a job would then be told that no access key is at risk. The present error is the safe one.

**Test.** `a_repeated_order_that_revokes_nothing_voids_no_waiver`.
