# An admin's token alone erased the audit, from backups too

Found by a model-run test that looked for earlier bugs' mistakes elsewhere. It has no script in `repro/`.

**How it showed.** `POST /audit/archived` got the heads that a certificate shows, and nobody had made a copy. The voters erased those chains, the next backup did the same, and `audit verify` said "intact".

**Cause.** The route checked that the heads were true, but certificates publish true heads. A [later fix](backup-keeps-archived-audit.md) had backups follow the key nodes.

**Fix.** Each head needs the SHA-256 of the chain's file, and some voter's file must have that hash. No route gives out the files. The field lies within the head, where the previous release ignores it, so the new command works during an upgrade.

An order that the previous release took stays unchecked. So a backup erases a chain that it holds only if its own earlier state, in format 6, did not yet have it as archived. A mark in control's state would have been exact, but needed a new stored field.

**What it does not prove.** That the copy is kept. Whoever can read a voter's or a backup's files, or rebuilds their bytes from `audit list`, can still give the order. The audit names that admin.

**Cost.** The voters read the archived chains once more. The previous release's command is refused. A backup keeps what was archived before format 6, and what an update had not erased when it was cut off just after saving its state.

**Tests.** `test_no_chain_is_archived_without_a_copy_of_it` and `test_a_backup_keeps_the_chains_that_were_archived_before_format_6` fail without the fix and pass with it.
