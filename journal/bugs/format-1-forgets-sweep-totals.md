# An upgrade from 0.1.0 in mid-sweep lowers the certificate's counts

Found by a model-run test of the operator's tools.

**How it shows.** About 1,470 of 2,250 rewritten copies were certified, in two runs. No data is lost, and both proofs hold.

**Cause.** 0.1.0 keeps a sweep's totals in memory, so they end with its process. This release stores them only from format 2, so that the upgrade can be undone.

**Fix.** From format 4 a certificate says what its counts may leave out: this, and the work of a disk that was lost or evicted during the job, which was missing in the same way.
`the_certificate_of_a_job_that_began_in_format_1_says_what_its_counts_leave_out` fails without that, and passes with it.

**Left.** The counts cannot be made whole. What 0.1.0 has counted is on no storage node's disk, and a sweep's output cannot be told from a compaction's.
But no certificate is silent about it any more: format 1 is now left through [a migration](../one-format.md), so none is issued before the format has risen.

**Test.** `every_released_format_is_read_back_and_comes_to_be_sealed` finishes each fixture's open job, and looks for the sentence in `certificate show`. It replaces an expected failure that ran this release in format 1.
