# After a restore, a certificate left out the voters' disks and misdated the revocation

Script: `restore-certificate_has_no_outstanding_voter_disk`.

**How it showed.** A certificate said "Disks outstanding: none", though each voter's former disk had the key. And if the key was revoked after the backup, it gave the restore's time for that, and `cluster` as who did it.
That made the time from revocation to destruction look shorter than it was.

**Cause.** A restore marks a disk that it has lost sight of as replaced, which certificates named only among what was not scanned. And the stored view said that a key was revoked, but not when or by whom.

**Fix.** From format 5 a certificate counts replaced disks as former ones when it is issued. To record a former disk in the restore itself was the first idea. It would have missed storage disks that were replaced after the backup, and clusters that were restored in format 4.

The view has the creation and the revocation of each revoked version, and of each tenant's latest 16. Those include destroyed ones, since the commonest case is a backup, a job and a restore, after which the key is certified again.
Where no disk has them, the certificate names `unknown` as who revoked, and says that its time is only when control learned of it. The field stays a time, so that verifiers and scripts read it as before. Issued certificates do not change.

**Tests.** `a_certificate_after_a_restore_lists_the_voters_former_disks_as_outstanding` and `a_certificate_after_a_restore_has_the_true_revocation_or_says_that_it_is_unknown` each fail with their fix switched off.
