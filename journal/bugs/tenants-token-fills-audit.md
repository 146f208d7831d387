# A tenant's token filled the audit by suspending

**Found by** a model-run test of the promises.

**How it showed.** 12,000 repeats of `POST /v1/suspend` got 200, and each added an entry on every voter. They also took places among the 65,536 orders that control keeps.

**Cause.** Handlers spent the token's allowance one by one, and this one did not.

**Fix.** Every order of a viewer or responder spends it, in `handle_order`, unless the order withdraws something. So a first suspension or revocation is never refused.

**Test.** `a_tenants_token_that_has_used_up_its_allowance_can_only_withdraw`.
