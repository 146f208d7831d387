# A torn or damaged chain stopped a backup, or the whole restore

External scripts: `power-torn_audit_blocks_offline_backup`, `operator-backup_audit_bit_blocks_restore`. Found by model-run tests of power cuts and of the operator's tools.

**How it showed.** Zeroes at a chain's end, as a power cut leaves them, failed `backup create --offline` and every restore. One flipped bit in a backup's audit kept control from being restored, and no update mended it.

**Cause.** The copying gave raw bytes to an append that takes all or nothing, and its first error ended the command.

**Fix.** Each chain is copied as far as it is sound, and a torn write is its end, as on a node. Damage is named after everything else is done. An update reads the whole backup and writes the node's
entries over damage. Setting the damaged file aside first was rejected, since an update that stopped there would leave less than it found. A restore leaves a node's own damaged copy alone, as evidence.

**Cost.** Each update reads the backup's whole audit.

**Test.** `a_torn_append_to_the_audit_stops_neither_a_backup_nor_a_restore` and `a_damaged_chain_is_mended_by_an_update_and_costs_a_restore_only_its_entries` failed before the fix and pass with it. Both scripts hold.
