# A refused `reprotect --all` voided waivers

A model-run test found it.

**How it showed.** The repeat of `reprotect --all` exited 3 with "nothing was revoked", and the waived access keys were at risk again.

**Cause.** An order for all tenants noted a leak of the credential key and replaced it, whichever tenants it left out.

**Not chosen.** To note a leak only if some tenant's key is revoked. An operator who answers `attach` while each tenant has a job for a leak of its own would then be told that no access key is at risk.

**Fix.** An order without `--again` notes no leak if every tenant has a job, and the credential key was replaced for a leak after each began. The credential key is then no older than the tenants' keys that the operator leaves in use. The leader decides this before it logs the order, so it needs no format.

**Tests.** `an_order_that_revokes_nothing_is_a_new_leak_unless_one_was_answered_since_the_jobs_began` and `a_leak_of_every_key_names_the_webhook_and_its_repeat_voids_no_waiver`. `a_repeated_order_that_revokes_nothing_voids_no_waiver` applies the order as the leader logs it.
