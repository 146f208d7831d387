# `node resume` revived a withdrawn join token

A model-run test of the fixes for thefts found it, before their release.

**How it showed.** After the withdrawal, the real host's start was refused with a pointer to `node resume`. After that order, the leaked token admitted another host.

**Cause.** A withdrawal is only an eviction of the node, and all its tokens hold an identity with the same id.

**Fix.** The view marks such a node, also in a cluster that has been restored, and it cannot be resumed. Both refusals say to add the host under another name.

**The second fix.** Control knows a founder from the founding, and so recorded a plain eviction of one that had never started. An order that evicts or abandons any storage node with no start now marks it too. So a founder that is only late loses its name by an eviction. `test_a_founders_withdrawn_token_admits_no_host_after_a_resume` shows it.

**Tests.** `a_withdrawn_join_token_makes_no_host_a_member` and `a_join_token_stays_withdrawn_through_a_restore_and_can_be_withdrawn_after_one`.

**The script.** The order is now refused, so the script that showed this goes on after a failed `node resume`: `c.run` became `c.attempt` in that line.
