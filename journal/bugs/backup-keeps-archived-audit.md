# A backup kept archived audit until it could not be restored

External scripts: `repro/open/restore-archived_audit_blocks_restore`. Found by a model-run test of restores.

**How it showed.** A voter had 18 kB of audit, and its current backup 1.7 MB. A restore onto a volume like the voter's failed for lack of space.

**Cause.** An update never removed a chain, and a restore copied all of them.

**Fix.** An update erases the archived chains after it has saved the state that knows of the archive. A restore leaves out those that an older backup still has. Both go by the key nodes' own rule, so a chain that is longer than its archive, differs or is damaged stays.

A folder may be a backup and the archive at once, and the plain fix would have erased the only copy. So a folder with an archive's `names.json` keeps its chains.

**Cost.** A backup is no longer a second copy of the archive by accident.

**Test.** `test_a_restore_leaves_archived_audit_out` failed before the fix. `archived_chains_leave_a_backup_unless_it_is_the_archive_and_are_not_restored` covers the shared folder.
