# Restored keys kept a node from going back to its earlier release

Found by a model-run test of the fixes to key nodes. Script: `t9keys-restored_keys_block_rollback.py`. [An earlier fix](leftover-key-replaces-real-one.md) had caused it, and no release has it.

**How it showed.** In the middle of an upgrade, `backup restore` brought back a voter's keys. The earlier release then refused that voter's roster.

**Cause.** The restore noted the backup's keys as committed, which only a roster of format 4 can say.

**Fix.** It notes none on a node that has joined, if both that node's `owner` file and the backup are from before format 4. No key is in doubt in such a cluster.

**Cost.** If one comes into doubt later, the restore has to be run again.

**Test.** `restored_keys_leave_a_node_able_to_go_back_to_its_earlier_release` was seen to fail without the fix and to pass with it, and the script holds.
