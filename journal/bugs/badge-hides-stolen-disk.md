# A certificate's badge hides that a disk was stolen

**Found by** a model-run test of the status page in a browser.

**How it showed.** After an incident for a storage node and a job, the page showed the certificate with "1 disk accounted for later".

**Cause.** `outstandingBadge` has only two counts, and a report of a theft counts as accounting for a disk.

**Fix.** A certificate's summary counts the disks that have an addendum of theft. The page gives them a red badge, and `certificate list` a column. Such a disk stays stolen there, even if it was destroyed later.

**Test.** `test_a_certificates_badge_tells_of_a_stolen_disk`.
