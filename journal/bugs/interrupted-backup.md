# An update that was cut short spoiled a good backup

External script: `power-interrupted_backup_spoils_audit`. Found by a model-run test of power cuts.

**How it showed.** The folder was listed as current and restored with exit 0, but its certificates named entries that it lacked. `audit verify` and `audit archive` then failed for good.

**Cause.** The update erased destroyed keys, replaced the state and told control, all before it copied the audit. The restore never compared the chains with the certificates.

**Fix.** The order is now new keys, audit, state, erasure, control. A restore names certified entries that are missing. An archive leaves out only the chains with a problem.
`audit verify` goes on naming lost entries, since they are lost, and `backup create` still waits for them and exits 1 after saving the rest.

**Test.** `an_update_that_ends_at_the_audit_leaves_a_backup_that_restores`, `a_restore_names_certified_entries_that_the_backup_lacks` and `an_archive_leaves_a_damaged_chain_on_the_key_nodes_and_takes_the_others`
failed before the fix and pass with it. The script holds.
