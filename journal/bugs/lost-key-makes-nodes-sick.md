# A lost active key made healthy storage nodes look sick

Suspected during [the fix for a lost key](lost-key-unsettles-voters.md), then shown on real processes. It has no script.

**How it showed.** A job was open, and the voters were restored from a backup that lacked the tenant's active key. Every storage node reported `sweep` trouble, and `status` advised evicting each.

**Cause and fix.** As [when the audit cannot be written](healthy-node-evicted-for-audit.md). A segment under another key than control knows is now a lack of keys too.

**Test.** `test_a_lost_active_key_makes_no_storage_node_sick` failed before the fix and passes with it.
