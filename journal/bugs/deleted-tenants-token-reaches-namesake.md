# A deleted tenant's token reached its namesake

External script: `repro/open/leads-deleted_tenants_token_sees_namesake`. Found by a model-run test of a lagging key node.

**How it showed.** For under two seconds the token listed the new tenant's access keys. The project's test showed worse: a responder's token revoked the new tenant's key.

**Cause.** The key node compared names in its own view, and control's leader then resolved the name again.

**Fix.** For an order, control takes the tenant's id from the token, and the state machine refuses any other tenant. For a question, the key node checks after the answer that the token's tenant still has its name, which never passes back. That one check covers every route, where an id in each question would have covered only those that have it.

**Cost.** A deleted tenant's token waits for a renewal of the key node's lease with each request. Other tokens wait only while the node has no lease.

**Test.** `test_a_key_node_that_lags_lets_no_token_reach_the_namesake_of_its_tenant`, `a_deleted_tenants_responder_does_not_mean_its_namesake` and `an_order_beyond_its_tokens_role_or_tenant_is_refused`.
