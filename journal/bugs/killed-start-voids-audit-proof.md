# A key voter that was killed as it started lost its audit's restart proof

It was found by reading, and then shown on processes.

**How it showed.** One of three voters was dead. Another was killed as it stored control's answer to its registration. After its next start, `audit list` failed and `status` showed `audit-waits`.

**Cause.** The proof counts only for the next start, and was passed on only as the audit opened. That is after a sync and the first view. A start that died before then left the same gap as a copy.

**Fix.** As soon as control answers, the voter notes its start in memory as idle, as a storage node does for its log. The proof holds across an unbroken row of idle starts.
Opening the audit removes the note before anything is acknowledged.

| Not taken | Why |
|---|---|
| Allow a gap of one start | A copy that ran once leaves that gap |
| Excuse a start that has no chain | It may have acknowledged the dead voter's entries |
| Repeat the dead process's registration under its nonce | It would close the first case below. But a registration that control never saw would then become a start, and each start changes what control believes of the disk |

**Tests.** `test_a_voter_that_is_killed_after_it_registers_keeps_its_audits_proof` failed before the fix. Those in `audit/src/proof.rs` check that any other start still voids the proof.

## Two later cases

- **A kill before control's answer arrives** is mended [as on storage nodes](crash-at-registration-voids-proof.md). `a_crash_during_a_registration_beside_a_dead_voter_does_not_make_the_audit_wait` was expected to fail, and passes.
- **A kill in the first start after a reboot.** The note of idle starts was written only beside a proof in memory, and the proof is then on the disk. It now names the row of idle starts whatever came before them. `rule_11_a_stored_proof_outlasts_the_idle_starts_after_a_reboot` covers that.
