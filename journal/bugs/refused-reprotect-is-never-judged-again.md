# A refused reprotection was never judged again

External script: `repro/open/keys-refused_reprotect_is_never_judged_again`. Found by a model-run test of the keys.

**How it showed.** Each repeat under the same `Idempotency-Key` got `job-open`, though the job had ended. The leaked key stayed active.

**Cause.** The leader left out the tenants with an open job, and logged the rest of the order as done, even if nothing was left.

**Fix.** A further command marks the order as not safe yet for those tenants. Its repeat then revokes their keys, and no other tenant's a second time. If nothing was revoked, the key is free for a mended request.

The mark is a command of its own because an order for all tenants may have several parts, and a later part would have overwritten it.

**Cost.** One more commit for a refusal, in format 6. If an order left out several tenants, a later order about any tenant overtakes it, and its repeat gets 400.

**Test.** `a_reprotection_that_met_an_open_job_is_judged_again_and_revokes_each_key_once` and `a_refused_reprotection_leaves_its_key_free_and_gives_way_to_a_later_order`.
