# A lost active key makes healthy storage nodes look sick

Open. Suspected during [the fix for a lost key](lost-key-unsettles-voters.md), then shown on real processes.

**How it shows.** A job is open, and the voters are restored from a backup that lacks the tenant's active key. Every storage node reports `sweep` trouble.
`status` names the missing key, but advises evicting each node, and says that the cluster will do so after `evict_after` if it can spare the node.

**Cause.** A sweep that gets no key to write under counts as the node's own trouble, as it does [when the audit cannot be written](healthy-node-evicted-for-audit.md).

**Test.** `test_a_lost_active_key_makes_no_storage_node_sick`, seen to fail.
