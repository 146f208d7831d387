# A thief's lifecycle rule could not be removed in time

A model-run test of the runbook found it.

**How it showed.** A stolen access key set a rule that expires everything. The operator suspended the tenant, which stopped the rule, but also every request that could remove it. Four seconds after `tenant resume` the bucket was empty. `access-key revoke` said nothing of the rule.

**Cause.** One mark stopped both the clients and the rules.

**Fix.** `tenant pause-rules` sets a mark of its own in the view, so it has a suspension's fence and outlasts a restore. The tenant then removes the rule through S3. `access-key revoke` names the key's changes of rules, from the audit.

**Not chosen.** To pause a key's rules when it is revoked, since most revocations answer no theft. To remove one bucket's rules by an admin's order, since bucket names stay out of control, and the operator seldom knows which rules are the tenant's own.

**Cost.** A pause holds all of the tenant's rules, and `status` warns of it. The revocation's command searches the audit for up to 2 s after the key has ended. It does not see archived entries, and [says so](revocation-overlooks-lifecycle-rules.md).

**Test.** `test_a_thiefs_rule_is_named_and_can_be_stopped_before_the_tenant_resumes`.
